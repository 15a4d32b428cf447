# The last check of format 5

## The cases, before the last fixes

`overload-fills-senders-memory` ran whole for the first time at the start of stage 4, on 32 quiet cores, and passed: 136 MB a sender, a longest wait of 22.6 s, and nobody revoked.

The 441 cases that judge no time ran on 6e600853, beside other work, and 430 passed.

| Case | Outcome |
|---|---|
| `hot-domain-repeats-epochs-after-rollback`, `restarted-container-misses-disks-rollback`, `flipped-plain-byte-passes-check` | They fail, and are known issues |
| `new-lifes-row-refused-as-revoked` | It meets the fence of another thread's guard, as the release's manual says |
| `rollback-and-many-restarts-pass-client`, `expiry-after-restore-fails-caught-up-reader` | They need [a mended copy](plan-of-format-5.md#cases-that-needed-a-mended-copy) |
| `dataset-drops-keep-pages`, `check-grows-over-tcp` | They ran out of time, at a load of over 300 |
| `paused-revoke-writes-into-next-table`, `first-leader-empties-all-mirrors`, `full-disk-ends-serving-leader` | They could not set their scenes. The first met another case's download, the second lacked a program that had not been built, and the third gave no reason |

## The promises

The last independent record was made on the code at the start of stage 4, on every back end, and far below the brief's size. It found [one loss](bugs/lost-guards-row-settles-as-committed.md), which is fixed. The README's known issues give cases in which promises 1, 2, 4 and 5 are still missed.

## The record at the brief's size, on f7608145

The script was an independent model's. Each run had 64 peers, 4,096 domains and an offer of 400,000 rows a second, on 32 quiet cores. None lost, doubled or changed a row.

| Back end and faults | Seed | Outcome |
|---|---|---|
| Memory; kills, pauses and revocations | 2414577 | 6.9 M rows, and every promise held |
| `direct`; the same | 5319382 | 6.9 M rows, and every promise held |
| Mirrors; faults of peers | 2327412 | One reclaim took 292 ms. It committed 322,000 a second and refused 1.2 M, and rows waited up to 20.6 s |
| Mirrors; faults of peers and mirrors | 5726927 | Eight reclaims were late, up to 1,450 ms. It committed 228,000 a second, and rows waited up to 40 s |

The refusals were right, since that recorder's consumer truncates too slowly, and the release collapses in the same way. The waits had two causes: [senders queued for full columns](bugs/senders-queue-for-full-column.md), which is fixed for columns at a steward, and [appends keep the steward from a hot column](bugs/appends-keep-steward-from-hot-column.md), which is open.

## The cases again, in stage 4's second session

On f7608145, 143 of the 145 controls that judge no time passed. The other two belong to the cases that need a mended copy. The six cases above that had run out of time, set no scene or met a fence all passed on a machine with room, `new-lifes-row-refused-as-revoked` four times running.

On df566ff1, at a load of over 100, 438 of the cases that judge no time had run when I stopped them, and 429 passed. `hot-domain-repeats-epochs-after-rollback` and `flipped-plain-byte-passes-check` failed, and so did `restarted-container-misses-disks-rollback`, which was fixed afterwards. `new-lifes-row-refused-as-revoked` met another thread's fence again, and the two that need a mended copy were inconclusive.
`committed-row-settles-as-lost` and `dataset-drops-keep-pages` ran out of time, and `full-disk-ends-serving-leader` set no scene.

A tester ran the main job from the unpacked Debian package and from pip's module, outside the checkout, on f7608145.

## On d1461a1b, after its CI

An independent model recorded 64 peers on 4,096 domains, with an offer of 400,000 rows a second. It started its script twice by mistake, so the machine bore twice that load. No row was lost, doubled or wrong.

| Back end | Seeds | Outcome |
|---|---|---|
| Memory | 3920280, 1992884 | Promises 1 to 5 held. With `direct`, the rates were 358,000 to 390,000 a second |
| `direct` | 3585875, 3891357 | Promises 1 to 5 held |
| Mirrors; faults of peers | 2327412 | Promise 4 was missed, at 494 to 529 ms. About 290,000 a second |
| Mirrors; faults of peers and mirrors | 5726927 | Promise 4 was missed, at 829 to 1,317 ms. Alone on a quiet machine, reclaims took up to 765 ms, it committed 260,000 a second, and rows waited up to 23 s |

The pipeline's record held by path, on a lone server, on stripes and, for one seed, on mirrors. The relay's ran out of time.
The cases of security and the minor ones passed, and so did 13 of the 15 late ones that ran. `overload-fills-senders-memory` failed its one run: a row waited 32.9 s, against a limit of 30 and an earlier 22.6.
