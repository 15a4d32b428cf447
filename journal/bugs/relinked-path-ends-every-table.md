# relinked-path-ends-every-table

State: open.

**Who found it.** A model that tested the fixes of disks and `run`.

**How it showed.** A busy writer had opened `cur/pool`, and somebody ran `rm cur; ln -s d cur`. All 20 tables ended for good, saying that the file had been deleted, moved or replaced. `ln -sfn` did no harm. A table that was opened as `../d/pool` ends in the same way when its first working folder is removed.

**Cause.** Since [appends-confirmed-into-deleted-file](appends-confirmed-into-deleted-file.md), each receipt asks whether the path still leads to the file, where a peer used to look a few times a second. So even a short gap is seen. The answer is final, and the stored path keeps its `..`.

**Why it is open.** It was found after the last change of design. The refusal itself is needed, since another program may be formatting a new region at that path. The fix that brought it stays, because that bug lost rows. A table could rejoin once the path leads to the same file again, if the marks agree. No attempt was made.

**Test.** `test_relinked_path_ends_every_table` is an expected failure. The case with `..` has none.
