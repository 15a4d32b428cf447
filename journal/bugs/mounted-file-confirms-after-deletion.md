# mounted-file-confirms-after-deletion

State: partly fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A container had the region's file mounted by itself. The host deleted the file, or moved a restored backup over it. Three seconds later the container's peer still had its guard, and 100 of 100 appends were confirmed into a file with no name.

**Cause.** The mount keeps the file at its path, so the look at the path found it there.

**Fix.** The same look also requires that the file has a link.

**Test.** `test_mounted_file_confirms_after_deletion`.

**Cost.** None.

**A move.** If the host only moves the file aside, it keeps its link and its place in the container. But `/proc/self/mountinfo` has its name on the host, which then changes. That list costs far more than a receipt. So only a file that is mounted by itself reads it, and only if the time of change, which the look at the path has anyway, has moved. A rename moves that time, and so does the first write to a page. For a move of its folder, the list is also read four times a second.

The case "moved" of the test shows it, and so does `test_a_mounted_file_notices_that_its_folder_has_moved`. Every other file pays one `statx` when it is opened. The cost for a mounted file was not timed.

**What is left.** After a move of its folder, rows are confirmed for up to 250 ms. So they can be after a rename within the same tick as a write, on a kernel whose file times are coarse. With no `/proc`, nothing shows the move.
