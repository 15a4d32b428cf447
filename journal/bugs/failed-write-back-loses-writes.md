# failed-write-back-loses-writes

State: partly fixed.

Found by a model that read the manuals of what the code uses.

**How it showed.** A disk refused one page of a file that was opened by path, and the kernel later dropped it. The next owner read the old bytes, clean.

**Cause.** No peer ever asked for the error.

**Fix.** [Peers ask](../write-back-errors.md), stop, and have the file refused until a restore, which writes its pages again.

**Test.** `test_failed_write_back_loses_writes` in `tests/bugs/test_failing_disks.py`. It reads the row back after the cache has been emptied.

**Cost.** One system call four times a second. Any refused write closes the region until a restore, even one for lack of space.

**What is left.** While no peer has the file open, another program's `fsync` can take the error, or the kernel can forget it. `test_other_programs_sync_hides_failed_write_back` shows the first.
A sync by the last peer to close would leave only the case where every peer was killed. It is not built.
