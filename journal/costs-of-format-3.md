# What the fixes of format 3 cost

[The manual](../docs/performance.md#format-3) has the figures of 671a639 against 75ab827, with their method. [one-sweeper.md](one-sweeper.md#on-real-processes) has the sweep's, which is faster.

`lock` and the mirrored `submit` are unchanged. `submit` on memory is not: its p99 is about fifty times the release's in runs of 2 s, and its highest rate is 18% lower.

Most of that came late. The same runs at a2eb634, which had nearly all the fixes, gave:

| Load | 75ab827 | a2eb634 |
|---|---|---|
| `submit`, p99 | 223-296 µs | 324-421 µs |
| `submit`, 2.8 M/s offered | 2.69-2.74 M/s | 2.61-2.69 M/s |
| `lock`, p99 | 183-257 µs | 6.2, 8.3 and 152 ms |

The likely cause is 3c83bd7, the fix of [damaged-verdict-looks-like-none](bugs/damaged-verdict-looks-like-none.md): a parcel that nobody took, in a slot that was never used, now costs a lock and a search of the column. In a run of 2 s on a
new region many slots are such. Counting the searches [bore that out](bugs/blank-slots-slow-submit.md), and they are gone.

The slow `lock` at a2eb634 did not come again in nine runs. Its runs had waited 3 to 7 s for their processors, against 0.2 to 1.6 s, so it was probably the machine. We first blamed the marks, but in `/dev/shm` they make only 46 file calls
twice a second.

A `run` of `true` on ext4 went from a median of 28 ms to 33.5 ms with the last closer's sync, on a busy machine. With about 1 GB unwritten, the last close takes 2 to 3 s, against 0.2.
