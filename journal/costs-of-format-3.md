# What the fixes of format 3 cost

Every "mirrored `submit`" here synced to tmpfs, since that was the benchmark's default folder. [baseline.md](baseline.md#a-published-figure-that-was-wrong) has it on a disk.

## At the end

[The figures](performance-of-formats-2-and-3.md#format-3) have the ranges, with their method. These are the runs, in order. `lock`, the highest rate and the first three of `append` are of a3e95add, and the rest of d4e0a38c.

| Load | 75ab827 | Now |
|---|---|---|
| `lock`, p99 in µs | 122, 110, 101 | 788, 193, 200 |
| `submit`, p99 in µs | 369, 334, 343 | 300, 384, 423 |
| `submit`, 2.8 M/s offered, held in M/s | 2.71, 2.73, 2.74 | 2.63, 2.57, 2.62 |
| `append`, p99 in ms | 52, 0.46, 37, 51, 0.45, 44 | 2.0, 1,116, 0.20, 7.1, 0.21, 0.16 |
| Mirrored `submit`, p99 in ms | 40, 55, 40 | 71, 79, 80 |

The run in which `append` fell behind waited 4 s for its processors, and the others at most 2.2. That fits the older finding below, that queueing at once costs much when cores are taken away. The mirrored tail is now clearly worse than the release's,
which the noisier runs of stage 3 did not show. Its cause was not looked for.

## After stage 3

These are the runs of 2affcd3, made in the same way.

| Load | 75ab827 | 2affcd3 |
|---|---|---|
| `lock`, p99 in µs | 426,770, 101, 116 | 180, 18,022, 195 |
| `submit`, p99 in µs | 2,785, 218, 347 | 633, 590, 321 |
| `submit`, 2.8 M/s offered, held in M/s | 2.65, 2.72, 2.65 | 2.51, 2.56, 2.65 |
| `append`, p99 in ms | 48, 51, 1.0 | 0.63, 0.20, 0.19 |
| Mirrored `submit`, p99 in ms | 105, 163, 84 | 95, 94, 111 |

The release's first run waited 12 s for its processors, and the others 1.4 to 3.6 s. The slow `lock` of 2affcd3 had no such excuse. In the simulator that wait is 9.92 µs at the release and 9.95 µs now, so it is not in the protocol's steps.

## After stage 2

These are the runs of 300ead8, made in the same way. [one-sweeper.md](one-sweeper.md#on-real-processes) has the first figures of the new sweep.

| Load | 75ab827 | 300ead8 |
|---|---|---|
| `lock`, p99 in µs | 123, 140, 126 | 1,159, 187, 7,864 |
| `submit`, p99 in µs | 448, 425, 320 | 325, 364, 1,671 |
| `submit`, 2.8 M/s offered, held in M/s | 2.70, 2.66, 2.58 | 2.37, 2.65, 2.31 |
| `append`, p99 in ms | 44, 54, 43 | 0.18, 0.19, 0.94 |
| Mirrored `submit`, p99 in ms | 107, 102, 113 | 114, 115, 124 |

The worst runs of 300ead8 had the most steal, 0.9 to 1.6%, but the release's third had nearly as much. Why `lock` varies so is not known. `append` probably gained by [queueing at once](bugs/append-passed-more-than-n-times.md).

An earlier set, of df47368, ran on a host that was short of processors, and both sides swung by a factor of two or more. There `append` held 15,000, 360,000 and 328,000 a second against the release's 230,000, 400,000 and 400,000, so queueing at once may cost
much when cores are taken away. Beside 32 busy programs it held 199,000, 352,000 and 362,000 against 193,000, 248,000 and 397,000.

## After stage 1

At 671a639, `lock` and the mirrored `submit` were unchanged. `submit` on memory was not: its p99 was 13 to 14 ms against 0.17 to 0.29, and its highest rate 2.21 to 2.24 M/s against 2.69 to 2.73.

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
