# disk-snapshot-repeats-epochs

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** A region's folder was put back from a copy, marks and all. Rows were gone, and an epoch was granted again.

**Cause.** The only witness was on the same disk.

**Fix.** A second mark in the state folder ([the rule](../latest-copy.md)).

**Test.** `test_disk_snapshot_repeats_epochs` in `tests/bugs/test_old_copies.py`.

**Cost.** A file of one page for each region and stripe in the state folder.

**What is left.** If the state folder goes back too, [nobody can tell](../latest-copy.md#what-cannot-be-fixed).
`test_machine_snapshot_repeats_epochs` shows that.
