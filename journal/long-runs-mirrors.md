# The mirrors' long runs on format 3

Each ran on one core of a busy 32-core VM, at the lowest priority. The first column is from before the fixes of full followers and of the scrub, and the second from after their first version.

| Run | At 3dc3d76 | At eaf2aca |
|---|---|---|
| `fablock-mirror-search --seeds 1000` | No violation in 1,866,898 writes. 646 s of processor time | None in 1,890,741 writes. 600 s |
| The same with `--losses` | None in 570,694 writes. 698 seeds ended closed, and 302 served. 120 s | [One seed made no progress](bugs/two-losses-in-founding-elect-nobody.md). 629,279 writes, 647 closed. 118 s |
| `tests/mirror/remove_rules.py` | All 23 removals were caught: 22 by a scripted test, and "pages only after their entries" by seed 11 of the search | Not run |

The first search's faults were 18,666 kills, 15,771 power cuts, 6,027 pauses, 23,986 cuts, 6,229 resets, 6,058 slow disks, 5,562 old, 2,043 empty and 880 damaged disks, and 392 mirrors replaced while they ran. All three were down
2,725 times. The first search of losses had 1,554 empty disks, 1,386 old ones and 420 power losses under `--memory`.

The scrub's jobs draw their times from the seed, so the second column's histories are new ones. The fault that it found was in the first column's code too, by reading. After its fix, and the last ones of refills, only that seed,
the suite's own seeds and the new rule's removal were run.

Neither search fills a disk, so neither reaches a full follower's refill. A tester [found a loss there](bugs/refill-wipes-second-copy-of-acknowledged-rows.md), which has a scripted test and a removal.
