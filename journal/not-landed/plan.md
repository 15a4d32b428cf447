# What was added to plan.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

This round had four stages. **All four have been built, and most targets of speed are missed.** A round that only fixes bugs comes next.
| 4 | Whatever target is still missed, the manual, a larger region, and the independent check | Shared holds, seats that open, a larger region and the manual are built. The large load is still held nowhere |
## What stage 4 built

| Work | Entry |
|---|---|
| The large load's start, and overload | large-load.md, overload.md |
| Senders on memory | light-rows.md, crowds-on-memory.md |
| Reading, and idle followers | reading.md, following.md |
| Readers and room | "The first build" in `journal/shared-holds.md`, seats.md, resizing.md |
| The manual | manual.md |

Performance has each target with its figures, and Known issues each open bug.

1. **Under the large load with faults, one hot column can stay behind** while the rest flow, because it falls to many small grants. The independent check saw rows wait 23 s through mirrors and 8.8 s on memory, and a `lock()` time out at 10 s. Nobody has traced it.
2. **The large load is held nowhere,** though it no longer deposes leaders. 1,024 peers through servers still wait many seconds. In a collapse, `LockTable::stake_in` walks every open domain at each look, which was 7% of all processor time.
3. **On 44 machines only one row is met.** Those figures are from before the seats and the large load's changes went in, and the released code ran only once beside them.
4. **On one disk,** 2 M/s is bound by the disk, and shared frames are not built. On memory a light row still takes the mutex and its column's queue, and the rows of sources, datasets and guards are still jobs.
5. `lock` beside busy programs, and `lock` and `append` under steal, were not worked on again. short-queues.md has the next things to try.
6. A follower misses its 1 ms on memory. Sources cost 10.4% on the shim, measured before plain rows got faster, and retention once raised the p99 on memory to 2.5 ms. Neither has a command, retention is not in the audit, and `pip` installs no command.
7. Reclaim misses 250 ms when the dead held about 8,000 domains on one server. A user who may only read can still hold off the restore in place of a file of format 3. Through mirrors, `lock()` has waited 278 ms for a backup, and a restore through a URL has not been timed at 5 GB.
8. Rows for several columns, a dataset's `append` with a deadline, and truncations take the column from its steward. In the simulator, locks and truncations of busy columns have p99s of 76 and 151 ms.
9. Over 20 known issues have no expected failure. Most of stage 4's tests on real processes were not run 50 times. Many removals have no recorded catcher, and the relay has no model, fault search or removals.
10. On memory, `append`, the first second of `submit`, and `submit` at 1 M/s are slower than in the release, and nobody has traced why. The removal tests of the seats were never run, and `catches.json` lost seven entries whose steps still exist. The programs in the last release's manual were not run.
11. A `Fabric` wrapper that omits `own_stream()` silently makes volatile writes plain. `handover_lock.cpp` and `word_fabric.cpp` are over 500 lines. The manual's format pages are still dense.
The README has the minor finds that remain. One report, of a zeroed page that `check` passed, proved to be a whole older copy of that page, which is a stated limit. The fixes after their last runs have had no independent check.
