# The check of stage 4

A model that wrote none of the code listed the promises, recorded real clients on loopback, and checked each record. [The audit's page](../docs/audit.md#the-promises-under-the-mixed-load) says what became of each promise.
**No record showed a lost, doubled or changed row, or any other wrong answer. Reclaims took over 250 ms under the mixed load, on all three back ends.**

The code was 230a7202, as a release build. The runs had 22 of 32 cores, at a raised priority, beside a whole CI. The load was 60 to 180. So we cannot say how much of any time is the machine's. No run was repeated to get a better time.
The seed was 242748 unless another is given. The script took four minutes, and is not in the repository.

## The mix

`fablock-bench --mix` ran for 15 s with 64 peers and 4,096 columns. The lease was 50 ms by path and 500 ms through mirrors. These mirrors had 12 stripes, and did not wait for their disks. The last line ran on the recorder's cluster, whose mirrors did, with 16 peers and 512 columns for 50 s.

| Back end | Faults | Offered and committed a second | Rows verified | p99 | Longest reclaim | Late, of those timed | Most passes |
|---|---|---|---|---|---|---|---|
| Memory | 29 of peers | 400,000 and 372,000 | 5,611,110 | 0.3 s | 366 ms | 3 of 47 | 37 |
| `direct` | 27 of peers | 400,000 and 297,000 | 4,982,236 | 6.9 s | 756 ms | 34 of 193 | 41 |
| Mirrors | 15 of peers | 100,000 and 70,000 | 1,484,722 | 7.3 s | 1,732 ms | 37 of 71 | 31 |
| Mirrors | 10 of peers, 3 of mirrors, 3 of stewards | 100,000 and 57,000 | 1,476,585 | 17.5 s | 1,747 ms | 39 of 70 | 13 |
| Mirrors that move, seed 242749 | 22 of peers, and the recorder's below | 30,000 and 23,000 | 1,309,241 | 31.4 s | 1,832 ms | 225 of 402 | 11 |

None had a violation, and `rows_dropped_unread` was 0 in each, so none used [the reconciler's weaker rules](changed-tests-of-stage-4.md). Stewards committed 98% of the rows on memory, 69% on `direct`, and nearly all through mirrors.

- Many calls timed out through mirrors: 12%, 39% and 64% of the appends in those three runs. In the last, so did 56,303 plain rows.
- `direct` was far slower than memory. The machine's load doubled during that run, and we did not look further.
- Passes are counted from the waiter's announcement, which is the library's own word. From the start of the call, one waiter on `direct` was passed 155 times.
- The mix hardly tries promise 3: it had 0 to 4 cases a run.

A row that nobody had sent was slipped into a running mix, which named it and exited with 1. `--lock broken` gave 1,653 violations. The project's own forgeries for this checker, in `reconciler_test.cpp` and `checker_test.cpp`, passed too.

## The new recorder

It was written from the manual. Eight Python programs submit to 24 columns, and some of their rows are appends, joint rows, or of 32 KiB. Six take three locks, 60% of the time as readers, and now and then kill themselves between two writes. Three borrow the columns, alone or as readers. Two rivals open one consumer. Through mirrors, three more create domains until they meet the quota.
Peers are killed, or paused for 0.3 to 3 leases. Stewards and mirrors are killed and paused. An operator rotates the key, raises the quota, adds two machines, rebalances, and drains one. Every server is killed and started again before the last read.

| Scene | Confirmed rows | Holds, and shared ones | Grants that had to be dirty | Faults of peers, stewards and mirrors | Moves | Longest commit |
|---|---|---|---|---|---|---|
| Memory | 161,571 | 5,712 and 3,314 | 110 | 47 | | 0.5 s |
| Memory, seed 242750 | 144,206 | 4,638 and 2,746 | 114 | 48 | | 0.2 s |
| `direct` | 211,777 | 7,200 and 4,288 | 138 | 52 | | 0.2 s |
| Mirrors, with a live machine drained | 108,168 | 1,164 and 640 | 2 | 49, 9 and 4 | 21 | 13.5 s |
| Mirrors, with a dead one drained, beside the mix; seed 242749 | 66,358 | 1,242 and 661 | 7 | 70, 19 and 6 | 21 | 15.1 s |

The column of dirty grants counts the rule's cases, so a grant that follows a death and also finds a torn write counts twice.
They had 1,445 confirmed joint rows, 1,163 rows under a guard, and 113 openings of the consumer. The creators reached exactly 80 of 80 domains, and were refused 369 times. The removed key and the read-only key's write each gave 77.
**A row waited 13.5 s through mirrors at only a few thousand rows a second.** That was with faults, on a shared disk, and we did not find its cause.

The checker has 24 rules. **Each rejected a forgery** that was planted in the first mirrored record.

## The older recorders

| Recorder | Outcome |
|---|---|
| `scripts/audit --only stream-mapped stream-direct mirrors patient-mapped` | 395,559 calls and 92 faults. Its 50 promises held, and 49 rejected a forgery. Reclaims and sweeps took at most 150 ms, and a failover 1.6 s |
| The pipeline of [stage 1](check-of-stage-1.md), by path | 65,605 requests and 19 faults. Every promise held, and all 69 planted faults were caught |
| The same, on one mirrored stripe | 75,297 requests and 51 faults. Every promise held. Both backups gave 75, which is [a known issue](bugs/backups-run-out-of-time-under-load.md), so none was restored |

The pipeline's rules for retention and full columns were given 8 bytes to a position through servers.
The audit's forgery for `lost-lives` was not rejected in that record, and was in a second run of `patient-mapped` and `failover`. It forges only the last lock, and our guess is that a real cause excused that one. A whole audit has four tries, so it could fail by luck, though seldom.

## The checker's own mistakes

- The first run on memory reached its time limit while it planted forgeries, after every rule had held. Seed 242750 is the whole run in its place.
- Two forgeries for consumers could make a record that is allowed, and each passed once. They were rewritten. The later one was then rejected in the record where it had passed.
- The first forged row found no seat, so the mix rightly exited with 0. It now has a server with spare seats.

## Not tried

- A quiet machine, real machines, the full rate, and real fabric memory.
- Fairness and reclaim for shared holds, and the bound for an `append` at a steward.
- The quotas of peers and size, and a tool that is killed in a move. [Stage 3](check-of-stage-3.md) tried those.
- Limits that drop rows under the mix, since its columns had room for the whole run.
- Cut links, full disks or a loss of power during a move. Imports, relays, and upgrades.
- Proof that a given kill fell inside a loan, a joint commit or a step of a move. The recorder's kills came at random times.
