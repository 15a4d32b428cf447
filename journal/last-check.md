# The last check

Two models that were new to the code checked each promise, in 22 minutes on a machine at a load of 17 to 80. [Another entry](audit-results.md#every-promise-on-format-3) has the result for each. One took the lock, rows, transactions, datasets and
the catalogue, and the other the disks, the command, security and upgrades.

**It was not quite of the final code.** They began on a9ec6840. Two changes to the product came after that: [a mark on asyncio's wait for room](bugs/race-of-submitters-hangs-holder.md), which another tester tried, and
[the fix of a loss that the check itself found](bugs/growth-past-flipped-name-loses-row.md), which none did. The reported cases and the first recorder were run again on the code with both; see below.

## What ran

| Recorder | Size | Forgeries rejected |
|---|---|---|
| A rig of random scenes, on six kinds of back end, a quarter of them on full disks | 142 scenes, 1.6 M grants, 12 M rows, 9,318 faults | 27 of 27 |
| The recorders that had tested the release, with nothing excused | 65 scenes, 5.8 M calls, 5 M rows, 10,654 faults; and 7.3 M rows through mirrors | 51 of 52. The other forgery was too weak to break its promise |
| Those again, for restores, damage, the command and emulated losses of power | 141 runs | |
| New scripts for what those do not judge | 18 tests on up to four back ends, and 29 scenes | |
| Upgrades from formats 1 and 2, with the migrator killed | 58 runs, and scenes on each back end | |
| The programs of the release's README and manual | All 13, and 7 pages of commands | |

**The release's recorders failed as they stood,** in 14 scenes. Each time their checker had a rule that the changelog has since changed: a row that could never fit gives `invalid_argument`, a backup keeps its hosts, and a range may end at
the far side of a restore's gap. Both testers came to that separately. With those three rules mended, the scenes held. One scene could not be set up, since it names a lone server in a URL with `+`.

Five of the rig's scenes failed. Two were [a new bug](bugs/failed-disk-strands-readers.md), and its finder put three down to the rig, by reading their records.

## Finds

[growth-past-flipped-name-loses-row](bugs/growth-past-flipped-name-loses-row.md), [failed-disk-strands-readers](bugs/failed-disk-strands-readers.md), [damage-reported-as-unavailable](bugs/damage-reported-as-unavailable.md) and
[refused-unused-file-is-changed](bugs/refused-unused-file-is-changed.md).

## Not explained for sure

- The reclaim of 7.3 s has no detailed record. In the next run every late death came with the cores 85 to 90% busy, and the latest ran into a leader's outage. At a tenth of the load, 1 of 43 was late, at 595 ms.
- `check` did not name one flipped bit of about 840, in the record of a writer that had just been killed. The bit was probably in the torn half of its cell.
- A short-lived domain read as zeros in 3 of 62 runs with damage. In the one that was kept, a `remove_all` had just failed part-way, as it may.

## What was tried only in part

| Promise | Not tried |
|---|---|
| Standbys | After a reclaim, on `direct` and on mirrors |
| No clock | Stepped clocks, and peers on different paths at once |
| Joining | A join that is revoked. With no server answering, an open gives up after 3 s, whatever its `join_timeout` |
| Waits for one's own lock; serving holders; tied calls | `with` and an enclosing `run`; the inside of `lock`; that a tied row is never offered |
| A failed write to the table | All but a lone server |
| Deadlines | The recorders allow 1.5 s or more of lateness. The latest return was 788 ms late |
| Damaged rows, datasets and mailboxes | Through servers; heads and verdicts; a server's ledger |
| A backup's file | The sync before its rename |
| `direct`; the unit; platforms | Faulty memory; running the unit; Linux 5.14, glibc 2.35 and Python 3.9 |
| The shim's hazards; Python's 5 s at exit; spent counters | Any of these. The project's own tests have them |

The others in that column of the manual held in the record, but have a known issue that was not run.

## On the final code

At d4e0a38, after which only tests and documents changed, the lead ran the rig again: 11 scenes on its six back ends, and none failed.

298 of the 300 reported cases pass, with the timed ones on a quiet machine. [dead-holder-waits-for-stripe](bugs/dead-holder-waits-for-stripe.md) fails, and stop-misses-asyncio-waits cannot set its scene, which
[relies on a bug that is fixed](bugs/stopped-async-append-still-lands.md). The case large-cluster-stalls-after-deaths passes by its own limit, but its `lock()` took up to 350 ms. The cases' controls were not run.
