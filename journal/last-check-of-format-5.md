# The last check of format 5

## The cases, before the last fixes

`overload-fills-senders-memory` ran whole for the first time at the start of stage 4, on 32 quiet cores, and passed: 136 MB a sender, a longest wait of 22.6 s, and nobody revoked.

The 441 cases that judge no time ran on 6e600853, beside other work, and 430 passed.

| Case | Outcome |
|---|---|
| `hot-domain-repeats-epochs-after-rollback`, `restarted-container-misses-disks-rollback`, `flipped-plain-byte-passes-check` | They fail, and are known issues |
| `new-lifes-row-refused-as-revoked` | It meets the fence of another thread's guard, as the release's manual says |
| `rollback-and-many-restarts-pass-client`, `expiry-after-restore-fails-caught-up-reader` | They need [a mended copy](plan.md#cases-that-needed-a-mended-copy) |
| `dataset-drops-keep-pages`, `check-grows-over-tcp` | They ran out of time, at a load of over 300 |
| `paused-revoke-writes-into-next-table`, `first-leader-empties-all-mirrors`, `full-disk-ends-serving-leader` | They could not set their scenes. The first met another case's download, the second lacked a program that had not been built, and the third gave no reason |

## The promises

The last independent record was made on the code at the start of stage 4, on every back end, and far below the brief's size. It found [one loss](bugs/lost-guards-row-settles-as-committed.md), which is fixed. The README's known issues give cases in which promises 1, 2, 4 and 5 are still missed.

## Not run

The time that was kept for the rest went to a third run of CI, after the second had found [a race in a fix](bugs/backup-with-no-locks-omits-a-long-holder.md). So these did not run on the final code: the independent record at the brief's size, the four recorders, the 43 cases that judge a time, the controls, and pip.
