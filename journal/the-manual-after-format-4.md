# The manual after format 4

## The problem

A model that tried the manual as a new user would found it exact, but very dense, and written in a private vocabulary. It had 61,000 words at the release of format 4, and 67,800 after the first two stages of fixes, since each fix added its corner case to a page.
Other models listed its promises, and with them 51 contradictions and 85 caveats.

## What was done

| Option | Verdict |
|---|---|
| Shorten the sentences | That is how the manual became dense |
| Drop the format pages, which were nearly a fifth of it | Stored formats must be specified |
| Rewrite each page with the common case first, and each corner case told once | Done. It saved less than expected on the first pages, since explaining a term costs words. The page on installing grew |
| Split pages that had two audiences | Done. `fablock run`, offers and the file's format have their own pages |
| Move what is no longer current, or only tuning, to the journal | Done: [old figures](performance-of-formats-2-and-3.md), [the audit's old results](audit-results.md) and [thresholds](tuning.md). That is about 5,300 of the words saved |

The README and docs/ now have under 56,000 words. The tables of the format pages and of the protocol were left nearly as they were, and are still dense. No newcomer has tried the new text.

`tests/cli/test_man_page.py` holds the man page against `--help`, in both directions. Beyond the slips that were known, the page lacked `--timeout` on six subcommands, the status 70 and `FABLOCK_FENCE_HOST`.

Below, *run* means that the programs were tried, and *code* that the source was read. Any other line rests on the changelog, the bugs' files and the known issues, as they stood when stage 3 began.
*Known* means that the README had a row for it then, and that the promise stays as it was. *Unlisted* means that it still holds, and had neither a row nor a proof.

## The contradictions

| Id | What disagreed | Outcome |
|---|---|---|
| LC1 | Promise 4, and late reclaims | Known. The README's limits and the concepts page no longer excuse any |
| LC2 | Which stripes a reclaim needs | The protocol now says that the revocation needs all. Known |
| LC3 | 250 ms for a holder with rows at a steward | The README's excuse is gone, and the promise stays. The late cases are known |
| LC4 | Promise 5, and who counts as waiting | [The definitions are argued](limits-lock.md#the-bound-on-bypasses). The blocking `append` is known |
| LC5 | Promise 2, and epochs after a rollback | Known, with a [proof](bugs/hot-domain-repeats-epochs-after-rollback.md) |
| LC6 | Promise 1, and rows that land after a revocation | The concepts page now points to the rule for fences. The second `Table` is known |
| LC7 | Rows refused though the unlock succeeds | Known |
| LC8 | A short pause is free, but load revokes healthy peers | Known |
| LC9 | One lease, or one for each peer | The README's sentence is gone, and `table.hpp` is corrected (code) |
| LC10 | Exits across PID namespaces | `options.hpp` is corrected |
| LC11 | Python's errors after which a row may land | The page now speaks of an append's `fablock.Error`, and names Ctrl-C (code) |
| LC12 | A signal leaves no append in doubt | The page is right. The changelog's entry for format 3 omits a silent server |
| LC13 | 10 s or 5 s at Python's exit | Both hold, for the last flush and for the program's own calls (code). The page says so |
| LC14 | `timeout` or `unknown` at a close | The page now tells queued rows from those in doubt. The full disk is known |
| LC15 | 2, 2.5, 3.5 or 4.5 s of silence | The first counts from the silence and the second from the deadline, as the pages now say. The others are known |
| LC16 | "The next five" calls of a guard | `table.hpp` is corrected (code) |
| LC17 | Rows never go early, but clocks run fast | `column.hpp` now says whose clocks measure the age |
| LC18 | A row seen in one column is in the others | The page now adds "until they drop it" |
| LC19 | A dead writer's batch drops old rows | [Fixed](bugs/dead-writers-row-drops-kept-rows.md), but for the case that is proved there |
| LC20 | A source's offset after damage | Power loss is fixed. The page says that damage is named as a loss, and one case is known |
| LC21 | A nearly full disk | [The pages are given back now](bugs/refused-submit-many-fills-disk.md). The disk that fills at once is known |
| LC22 | The loss descriptor stays readable | It does not (run). The comments for C and Python are corrected |
| LC23 | `settle` waits, and what gives `Busy` | The comments for C and Python are corrected |
| LC24 | A C thread's exit releases nothing | Both pages are right, since C has no destructor. Unlisted |
| LC25 | `lock` behind a steward, during a backup | The page now says that it waits. Unlisted |
| LC26 | The README knew of no loss | That sentence was already gone |
| OC1 | The default of `--max-connections` | It is 8192 (run). The man page is corrected |
| OC2 | A restore after each restart | The man page is corrected |
| OC3 | `cat` writes to the file | It does not (run). The sentence is gone |
| OC4 | A refusing server changes nothing | Known |
| OC5 | A stalled state folder | The page now says that it stalls joins by path, which is known |
| OC6 | A deposed leader answers no read | The page now says "no ordinary read". The wire format has the relaxed ones |
| OC7 | A reader holds nothing off | The fabric's page has the promise beside its three exceptions, which are known |
| OC8 | A counter never falls | Known, for a killed migrator |
| OC9 | When `--above` is needed | The man page is corrected |
| OC10 | Exit statuses and variables | The man page is corrected (code), and tested |
| OC11 | When a command can overlap | `sudo` is fixed. The man page now has the suspension and the deleted file |
| OC12 | A stopped server's copy | It needs `--moved` (run). Both pages say so |
| OC13 | A backup's moment and pause | The page now names long holders at once. The wait is that of LC25 |
| OC14 | Overload and full disks end no life | Known |
| OC15 | A failover of 0.75 s, or 1,080 ms | The README's figure is gone. The slow case, of lost replies, has had a fix but was not measured again on machines. Unlisted |
| OC16 | A mirror's memory | The page now says "for each stripe". That a mirror can pass it is known |
| OC17 | The unit never gives up | It does after 64, 65 and 66 (code). Only the changelog's entry for format 3 says otherwise |
| OC18 | The README knew of no loss | That sentence was already gone |
| OC19 | Promises 1 and 2, and rollbacks | Known. The page now says that it is the lock which needs no clock |
| OC20 | Promise 1, and `run` | Known, but for the cases of OV21. The audit's old tables have left the manual |
| OC21 | Promise 3, and rollbacks | [Proved](clock-floor.md#why-the-three-cannot-be-told-from-sound-executions). The page now begins with the restore |
| OC22 | Promise 4 | Known |
| OC23 | Promise 5 | Known |
| OC24 | A server does more than read and write | No page is wrong. No request is conditional, and Raft has no say in who owns a domain |
| OC25 | x86-64 or AArch64 | The page on installing now mentions both |

## The caveats

| Id | What it excused | Outcome |
|---|---|---|
| LV1 | A loss of power by path takes confirmed writes | Unlisted. The README says so under "What data survives" |
| LV2 | A killed process loses its queued rows | It stays, since none was confirmed. That `with Pool()` gives no notice is unlisted |
| LV3 | Any guard binds every row | It stays. That is the fence, and the loss is reported |
| LV4 | A flush on a pool's thread | A limit, with a [proof](flush-and-order.md#the-rule) |
| LV5 | A fence ends with its guard | Outdated. The rest is known, with a [proof](strays.md#what-no-rule-can-do) |
| LV6 | A row through a second `Table` | Outdated. Guards on two tables are known |
| LV7 | An early `return` unlocks clean | Unlisted |
| LV8 | A plain write lands in part | It stays. Promise 3 and transactions are for that |
| LV9 | Plain bytes have no checksum | Known |
| LV10 | Snapshots and hidden disk errors | Known. The replaced mirror is fixed |
| LV11 | Epochs repeat despite the floor | The busy domain is known, and [the floor's entry](clock-floor.md) has the other cases |
| LV12 | A source's offset after a restore | Mostly outdated. One case is known |
| LV13 | An Arrow stream's types | A limit, with a [proof](bugs/drifting-stream-stores-garbage.md) |
| LV14 | Blocks are dropped before the commit | Outdated, but for the limit of LC19 |
| LV15 | Wrong clocks and dates | Passing over rows is fixed. A fast clock and an early answer stay |
| LV16 | Zeroed limits vanish | [Outdated](bugs/zeroed-limits-go-unnoticed.md), and deleted |
| LV17 | Peers outlive their file by 250 ms | [Now known](bugs/appends-confirmed-into-deleted-file.md): 197 appends were confirmed after a deletion (run). The clone is a [limit](bugs/cloned-machine-takes-paused-holder-for-dead.md) |
| LV18 | A revoked owner keeps running | It stays. Epochs are for that |
| LV19 | A cancelled append may commit, with no token | Unlisted: a row landed after `wait_for` had raised `TimeoutError` (run). [A fix was undone](bugs/timed-out-wait-for-append-lands-with-no-token.md), and the page says not to retry |
| LV20 | A failed change may have taken effect | It stays. The error says so |
| LV21 | The horizons of `settle` | They stay as sizes, and give no wrong answer |
| LV22 | Overtaking and flushing under a lock | Passing a `submit_all` is fixed. The rest stays as advice |
| LV23 | A dataset's positions, and damage | [It stays](limits-rows.md), and gives no wrong answer |
| LV24 | A follower's order | It stays, as the contract |
| LV25 | Dirty can be a false alarm | It stays, as part of promise 3 |
| LV26 | Epochs skip | It stays, and does no harm |
| LV27 | Noticing a death takes time | It stays on the membership page. The steward's 400 ms is known |
| LV28 | Late sweeps | Known. It has left the limits |
| LV29 | Blocked reclaims | Known. It has left the limits. The paused waiter has a [proof](paused-waiters.md#why-no-way-can-be-safe) |
| LV30 | Reclaims behind a steward | Known, but for the wait of LC25 |
| LV31 | Nobody stays for a silent holder's lease | It is now a known issue |
| LV32 | Waits with no bound on bypasses | The `append` is known. The others are argued [here](limits-lock.md) and [here](limits-rows.md) |
| LV33 | Healthy peers are revoked | Known. A fork of over 10 s is a pause longer than its grace |
| LV34 | Full disks | The kept pages are fixed, and the rest is known |
| LV35 | A dead guard stops other work | That is the fence. The restored copy and the returning unlock are known |
| LV36 | A commit that is cut short unlocks | It stays. The guard says so, and goes on fencing |
| LV37 | Missed deadlines | Known |
| LV38 | asyncio's deadlocks and fences | Known |
| LV39 | Stranded readers and rows | Outdated |
| LV40 | Restless writers and peeks | Known |
| LV41 | Retention is late or over its limit | It stays, and loses nothing. The snapshot is known |
| LV42 | Small regions lack features | It stays, as sizes |
| LV43 | `unavailable` for damage | Known |
| LV44 | Untaken receipts, and SIGBUS | The receipts are [argued](limits-rows.md). SIGBUS is mostly fixed, and the rest is known |
| LV45 | `direct` has met no real fabric | It stays, at the top of its page |
| OV1 | As LV1 | Unlisted |
| OV2 | A machine's snapshot | Known, with a proof |
| OV3 | Two mirrors' snapshots | Known, with a proof |
| OV4 | A pledge trusts a replaced mirror | [Outdated](bugs/replaced-holder-vouches-for-empty-mirror.md) |
| OV5 | As LV11 | The same |
| OV6 | Clients' records go by the URL | Unlisted. It weakens only the defence against OV2 |
| OV7 | The second mark shares the region's disk | Unlisted. `status` says so |
| OV8 | Forgotten disk errors | Known |
| OV9 | As LV12 | The loss of power is fixed, and the damage is known |
| OV10 | `--memory` loses writes | It stays, since it is not the default |
| OV11 | As LV9 | Known |
| OV12 | An older line is believed | Known. [The dropped row is fixed](bugs/damaged-tag-drops-confirmed-row.md) |
| OV13 | A restore cannot see missing rows | Unlisted, where it finds no mark |
| OV14 | `--above` is taken on trust | Unlisted |
| OV15 | A copy elsewhere is a second region | Unlisted |
| OV16 | A damaged page stops a lone server | Unlisted. It gives no wrong answer |
| OV17 | A lone server that becomes mirrored | It stays. It has one copy, as it had before |
| OV18 | Snapshots of single stripes | It stays. The restore names the loss |
| OV19 | A killed `run` | It now takes three kills, and is known |
| OV20 | Work under `sudo` | [Outdated](bugs/sudo-work-runs-beside-next-owner.md) |
| OV21 | Other overlaps of a command | The replaced file is mostly fixed. A keeper that cannot run is now a known issue. The suspension is unlisted |
| OV22 | Only the region is fenced | It stays. Epochs are for that |
| OV23 | `direct`'s fences | It stays, since it is not the default |
| OV24 | A lock waits for an operator | It now takes three kills, or `--allow-sudo` |
| OV25 | A stripe is out | Known |
| OV26 | The default lease on a network | The concepts page now advises 500 ms. The overloads are known |
| OV27 | As LV34 | The same |
| OV28 | The absent mirror is still needed | It stays. It is a wait, with two mirrors in doubt |
| OV29 | An old machine takes a mirror back | Fixed while the new one runs. The rest is unlisted, and loses nothing |
| OV30 | Peers do not notice a lost mirror | It stays, with its alert |
| OV31 | Backups fail or dirty domains | Long queues are fixed, and the ruined entry is known |
| OV32 | A refused restore has effects | The closed stripes are fixed, and the old file's losses are known |
| OV33 | Migration has no way back | It stays, as an upgrade step |
| OV34 | The secret gives every right | It stays, as the contract. The reader's lock is known |
| OV35 | `status` and counts are inexact | It stays. The migrator is known |
| OV36 | `settle`, `cat` and zeroed limits | The last two are fixed. The first is LV21 |
| OV37 | A stalled state folder, and ext4's warnings | The first is known. The second is a refusal that loses nothing |
| OV38 | `fuser` and `script` | Known |
| OV39 | What a server needs | It stays. The pages now say that a log takes its space at once: 1,025 MiB for 2 TiB, and 129 MiB by default (run) |
| OV40 | The audit's results are old | They have moved to the journal |

## A second reading, on the real programs

A model followed the recipes of 0.5.0, and found 18 sentences that the programs contradicted. Where the program gave a false answer or did harm, the program was fixed.

| Row | What disagreed | Outcome |
|---|---|---|
| 1 | A restore that is run again gives the same result | Two bugs: [one](bugs/killed-restore-calls-uncommitted-rows-lost.md) and [the other](bugs/second-restore-names-growths-copy-as-loss.md) |
| 2 | Old mirrors' files beside a backup | [Fixed](bugs/second-return-to-backup-is-undone.md) |
| 3 | A pledge after 0.2 s | [Fixed](bugs/moved-mirror-delays-pledge.md) |
| 4 | The first example of mirrors | [The example is fixed](bugs/mirror-recipe-cannot-listen.md) |
| 5 | Root's backup in a service user's place | The recipes now change the owner first, and so does the error's advice |
| 6 | A refused restore changes no note | [Fixed](bugs/refused-restore-replaces-service-users-note.md) |
| 7 | `--above` restores a mirror's file | The page is corrected: that takes the URL |
| 8 | The alert on the fullest column | [Fixed](bugs/kept-column-never-clears-the-alert-on-fill.md) |
| 9 | The alert on mirrors | [Fixed](bugs/alert-on-mirrors-misses-refusing-stripe.md) |
| 10 | A remark says why | [Fixed](bugs/remark-keeps-an-old-cause.md) |
| 11 | Commands give up after 3 s | [Fixed](bugs/status-waits-twice-for-dead-mirrors.md) |
| 12 | Every subcommand has the common options | The man page is corrected, and names the variable for the secret |
| 13 | `--json` gives objects, wherever there is a report | The man page is corrected |
| 14 | Status 70 for a peer that crashes | Fixed: `test_cluster_succeeds_though_a_peer_crashed` |
| 15 | `cluster` keeps what the region has | [Fixed](bugs/cluster-serves-mirrors-backup-alone.md) |
| 16 | Status 73 | The man page has the other two causes |
| 17 | A backup names long holders | [Fixed](bugs/backup-with-no-locks-omits-a-long-holder.md) |
| 18 | Moving a mirror back | The changelog now says to remove the old file, as the mirror does (code) |
| OC4 | A refusing server changes nothing | [Still known](bugs/refused-unused-file-is-changed.md), and the promise stays |
| OC7 | A reader holds nothing off | The sentence had already left the changelog |
| OC8 | A counter never falls | The killed migrator is fixed but for one case, which is known. The promise stays |
