# mounted-file-confirms-after-deletion

State: partly fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A container had the region's file mounted by itself. The host deleted the file, or moved a restored backup over it. Three seconds later the container's peer still had its guard, and 100 of 100 appends were confirmed into a file with no name.

**Cause.** The mount keeps the file at its path, so the look at the path found it there.

**Fix.** The same look also requires that the file has a link.

**Test.** `test_mounted_file_confirms_after_deletion`.

**Cost.** None.

**What is left.** If the host only moves the file aside, it keeps its link and its place in the container. That case of the test is an expected failure. `/proc/self/mountinfo` would show the move, but reading it for every receipt costs far more than the receipt. A periodic reading would bound the loss, and was not tried.
