# failed-write-back-loses-writes

State: partly fixed.

Found by a model that read the manuals of what the code uses.

**How it showed.** A disk refused one page of a file that was opened by path, and the kernel later dropped it. The next owner read the old bytes, clean.

**Cause.** No peer ever asked for the error.

**Fix.** [Peers ask](../write-back-errors.md), stop, and have the file refused until a restore, which writes its pages again.

**Test.** `test_failed_write_back_loses_writes` in `tests/bugs/test_failing_disks.py`. It reads the row back after the cache has been emptied.

**Cost.** One system call four times a second. Any refused write closes the region until a restore, even one for lack of space.

The last peer to close also [syncs the file](../write-back-errors.md#the-last-peer-syncs), so nothing is left to fail unheard. `test_other_programs_sync_hides_failed_write_back[closed]` shows that.

**What is left.** If the last peer was killed, another program's `fsync` can take the error, or the kernel can forget it. That test's other half shows the first.
