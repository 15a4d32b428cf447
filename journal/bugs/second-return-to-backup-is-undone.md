# second-return-to-backup-is-undone

State: partly fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** An operator went back to the same backup twice, and the second time left old mirrors' files in place. With two of them the restored file was silently refilled from those, and epochs went on far below what the restore had printed.
With one, the mirrors advised a restore that went on from the old file. At a first return they say "of another region", and wait.

**Cause.** The region's id is made by `backup`, so all restored copies of one backup share it. A restored file's era raised only its term, and Raft orders logs by their last entries.

**Fix.** A restored file that has founded nothing refuses a mirror whose log is of an earlier era, as it refuses another region's. No mirror serves until the operator has emptied those.

The first try left one old file and one empty mirror stuck after the operator had emptied both. The empty one had repeated the old one's starts, and so the restored file took itself for an old disk. It now waits for the third mirror before it believes an empty one about that.

**What else was weighed.** A new id at each restore would change what the marks and the clients' saved positions go by.

**Test.** `test_second_return_to_backup_is_undone`.

**Cost.** None.

**A clock that is behind.** An era is the restore's date, or else above the last that the place's marks remember. So that first fix missed a restore on a new machine whose clock was behind. Now such a file refuses every other era, and the dates only choose the wording. It accepts the era of a term that it has adopted itself, so that a restart in the middle of a founding goes on. `test_second_return_to_backup_is_undone_by_a_clock_that_is_behind` is the test.

The price is one wait that was not needed: a mirror comes back with its file from before the founding, after a restore through the URL has begun a later era. Its report and those of the others are just as after a clock that was behind, so it waits, and the message gives both ways on. The other two go on serving.

Two restores in the same millisecond of their clocks still share an era. And once the new stripe is founded, a file of the given-up one that is put back outranks it, if its era is the later. Neither has been shown, and the second needs the restore's own name in each report.
