# mirror-outgrows-its-gigabyte

State: partly fixed.

**Found by** a model that tested at large sizes.

**How it showed.** With one follower down and 64 peers at full speed, a leader and its steward passed the 1 GiB that the manual asks for.

**Cause.** The cache, the changed pages, the volatile lines and the tail for a follower may each take 256 MiB. The connections and the steward come on top.

**What was tried.** These are single runs of that load on six cores of a crowded machine.

| Change | Limits, MiB | Peak, MiB |
|---|---|---|
| None | 1,040 | 1,220 |
| Cached pages give way to changed ones, down to an eighth of the cache | 816 | 1,135 |
| Also, an entry in the tail keeps at most an eighth of spare capacity, where it could keep double | 816 | Not known. One run timed out, and in another the load stayed too low to fill anything |

I had expected the first change to save its whole 224 MiB.

The rest was then traced, by logging the C library's counts beside those of the pages, the tail and the volatile lines. The leader and its steward took 1,211 MiB.

| Part | MiB | Change |
|---|---|---|
| Pages, with 48 that are kept warm | 310 | None |
| The tail | 256 | None |
| Volatile lines | 130 | None |
| Connections' buffers, by subtraction | About 230 | A client's buffers shrink to 64 KiB each after a burst. Those of mirrors and stewards stay |
| Freed, but kept by the heaps of the core's many threads, and still growing | About 170 | The heaps are trimmed each second |
| The steward | 109 | A look fetches about 2 MiB at most. I had taken the looks' buffers for most of it, but it still takes 101 |

Together these gave 1,005 MiB, in one run at a load average of 144. That is within the case's limit, but by too little: senders in more seats can fill twice the volatile lines, and pages that change during a checkpoint count twice.
Fewer volatile lines would drop unread rows, since an office's rings come to 256 MiB. A tail of 128 MiB is left to try, and would cost a copy after shorter absences.

**Tests.** `test_connections_keep_the_buffers_of_a_burst`, in which 48 idle tables took 50 MiB and now take 10. `PageMemory.CachedPagesGiveWayToChangedOnes`. `MirrorMemory.MirrorOutgrowsItsGigabyte` is still an expected failure. It only adds the limits and the rest as it was first measured.

**Cost.** Under heavy writes, more reads go to the file. Large requests allocate their buffers anew, and trimmed memory is faulted in again. None of that was timed.
