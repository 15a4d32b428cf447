# refused-submit-many-fills-disk

State: open.

Found by a model that tested the last fixes.

**How it showed.** With 40 MiB free, a `submit_many` of 50 MiB gave `NoSpace` and committed nothing, but left no room for other columns. A truncation gave nothing back.

**Cause.** [A refused row gives its pages back](refused-append-fills-mapped-disk.md), but the rows that were stored before it in the same submission do not.

**What was tried.** Nothing: it was found after the last check had begun. Its finder suggests freeing all that lies past the tail where a commit gives up its whole batch, in `commit_and_leave`. That must not be done in `Owner::store`, since a serving
hold still commits the parcels before the one that failed.

**Test.** `test_refused_submit_many_fills_disk`, an expected failure.
