# remounted-disk-repeats-epochs

State: partly fixed.

Found by a model that read the manuals of what the code uses.

**How it showed.** A disk dropped out and was mounted again with no restart. By path and under `--memory`, rows were gone and epochs were granted again.

**Cause.** The page cache was taken to last as long as the boot.

**Fix.** The second mark outranks what the disk kept ([the rule](../latest-copy.md)). A peer that is still running also [hears the disk's error](../write-back-errors.md).

**Test.** `test_remounted_disk_repeats_epochs` in `tests/bugs/test_failing_disks.py`.

**Cost.** As for the rule.

**What is left.** It needs a state folder on another disk. By path [the last peer syncs](../write-back-errors.md#the-last-peer-syncs), and if it was killed the disk must have lost the page of counts: [the limits](../latest-copy.md#what-cannot-be-fixed).
`test_half_written_back_disk_repeats_epochs[killed]` shows that.
