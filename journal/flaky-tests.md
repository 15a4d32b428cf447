# Tests that failed by luck

One failure refuses a whole stage's work, so a model repeated the tests on real processes, two to six at a time on each core of a machine whose load was 100 to 250.
Copies of one test on two or three cores find more than the same number spread over the machine.

| Test | How often | Cause | At fault | Change |
|---|---|---|---|---|
| The audit's `kills`, on `direct` | 1 in 124 | The heartbeat waited for a search of every process | The product | [Fixed](bugs/search-for-job-silences-neighbour.md) |
| `test_respawning_command_is_frozen_while_the_lock_is_in_doubt` | 3 in 20 | A respawning command outran the freeze | The product | [Fixed](bugs/respawning-command-outruns-freeze.md) |
| `test_thaw_leaves_script_stopped` | 9 in 48 | It ended the child before `script` had read of its stop, and the kernel merged the two signals | `script` | It waits for that read, and passed 96 of 96. The race has a test of its own, as [an open bug](bugs/script-misses-exit-at-thaw.md) |
| `test_loss_callbacks_unlock_crashes_owner` | 12 in 48 | It watched a descriptor's number, which was reused | The test | [It watches a flag](bugs/loss-callbacks-unlock-crashes-owner.md) |
| `FileIdentity.DamageNeverUndoesARevocation/direct` | 29 in 1,200 | It damages each word that changes during a revocation. Now and then the host's pulse was one | The test | It passes over the pulse, and still demands two words. 1,200 of 1,200 passed |
| `Check.NamesEveryFlippedBitOfASlotOrARecord` | 6 in 473, on any machine | Only a salted link of 16 bits covers the half of a cell that is not current, and the test flips 672 such bits. So `check` misses one such flip in 65,536, which changes no value that is read | The test asks more than the format gives | It works out the link, and passes over just the flips that leave it the same. 462 of 462 passed |
| The audit's `fairness` | 1 in 78, on `direct` | A peek queued twice. It was served after 5 grants, but judged by the epoch of its answer, after 10 | The check | A peek's grants are not on record, so its wait ends at the first epoch that the record lacks. Other waits are judged as before |
| The drill `two_lost_mirrors_need_a_restore` | 1 in 11 audits | The mirrors spoke through proxies that shared an interpreter with every drill, so they kept losing each other, and the restore found no leader for 3 s | The harness | No drill cuts a mirror, so they have no proxies. The drills' two clusters now elect 3 leaders, not 22 to 25 |

## An excuse that was too wide

The audit's `clean` had been taught that any write which gave `unavailable` explains a dirty domain. Promise 3 says so, but not once the owner has marked the domain clean. And only the C client needed it: the others record what their guard
says at the unlock, and it worked that out by itself. Now it counts a failed write, and the excuse has gone. So `clean` judges those holds again, and `dirty` demands the notice.

## What is left

- Three whole audits at once, beside the other tests on ten cores, failed `reconnect` twice and `failover` once. In `reconnect` the proxies were starved, for up to 280 ms at a time, and lives ended. The judge excuses only an unbroken stall of half a lease. We did not widen that.
- In `failover`, a column was dirty just after a `fablock append` had committed to it and exited, while reads took 330 ms. A closing peer gives its tasks 1 s, and then ends its life under them, which would explain it. It did not come again.
- `bench_chaos` once could not start a thread. Other work shared the machine, which has 32,768 process numbers. No later run of the tests came near that.
- The sanitizers' builds were not repeated.

## A format that waited a second for another host

`Direct.OverwritingShutsOutTheOldPeersOfEveryHost` failed once under the thread sanitizer in a whole run, and in 5 of 160 runs with sixteen at once on four cores. It required the other host's answer to be there as the format returned.
But a format of a file waits only a second for that, and goes on without it, so the test judged a real time. It now waits for the answer, and 240 such runs pass. It no longer shows that the format waits at all.

## The audit, after stage 2

CI refused stage 2's work for one run of the audit. It kept only the last 30 lines, and those did not name the promise. The audit now repeats its failures at the end.

| What failed | How often | Cause | Whose fault | Outcome |
|---|---|---|---|---|
| The drill `lost_stripe_is_restored`, or `another_region_is_refused` | 7 of 24, at loads of 50 to 200 | A join does not wait for a slow stripe, and judges that stripe at its first use. The drill wanted the join itself refused | The drill | Both now want a lock on that stripe refused, once as before and once after a join that was sure to miss the stripe |
| `no-false-no` | 3 of 24 | A refused rejoin ended rows as `revoked` | The product | [Fixed](bugs/refused-rejoin-ends-submission-as-revoked.md). It is the likeliest cause of that refusal |
| The drill `greedy_clients_are_shut_out` | 1 of 38 | By reading, the server's own steward had one of its two connections | The drill | That server has no steward |
