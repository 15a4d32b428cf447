# restore-of-one-stripes-file-drops-rows

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Each machine served one stripe from its own file. `fablock restore FILE` on one of them took the other stripe for lost, and took out every row that the two shared. They were named and saved, but no disk had lost anything.

**Cause.** A restore by path serves every stripe of the file for a moment, and a restore accepts a stripe that was never used, as a stand-in for a lost one.

**Fix.** By path it refuses a file in which clients have written and one stripe was never served, and points to the URL. That is still the way to go on from one surviving file.

**What is left.** A stripe that has been moved away [shows in another way](moved-stripes-old-file-restores-by-path.md).

**Test.** `test_restore_of_one_stripes_file_drops_rows`.

**Cost.** None.
