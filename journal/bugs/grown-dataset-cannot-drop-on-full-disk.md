# grown-dataset-cannot-drop-on-full-disk

State: fixed.

Found by a model that tested the core on every back end, with a record.

**How it showed.** By path, a dataset of at most 8 MiB had been grown, and later the disk filled. `drop_before` dropped the rows and then raised `NoSpace`, which means "not done", at every repeat. A column's truncation
that had an earlier one's erasing to finish did the same, with `unavailable`.

**Cause.** Such an erasing covers all of the ring that is free, and a small ring is erased by storing zeros, so that it keeps its pages. After a growth it has pages that were never used, and the zeros needed room for them.
Also, a dataset's drop turned only a timeout into doubt, where a column's turns every error that follows its commit.

**Fix.** A small ring keeps its pages only if it can have them all. Otherwise it is erased like a large one, which passes over holes and gives the rest back. Columns and datasets now share that one function. A dataset's drop is
judged as a column's is, from its commit on.

**What was not done.** Asking for the holes before every erasing would need no second way, but on FUSE or an overlay each question syncs the file.

**Tests.** `test_grown_dataset_cannot_drop_on_full_disk` and `test_grown_column_cannot_truncate_on_full_disk`, which fail without the fix.

**Cost.** One look at the pages' table for each piece that is erased.
