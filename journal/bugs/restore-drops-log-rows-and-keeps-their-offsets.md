# restore-drops-log-rows-and-keeps-their-offsets

State: fixed.

Found by a model that tested the operator's tools, in one of about 1,070 restores with pages of mixed ages.

**How it showed.** A dataset's log had rows from both sides of an earlier restore's gap. A large append packed them, and a loss of power took the manifest and some of the new blocks. The restore dropped the five rows after the gap, which were whole in the log, and kept their sources' offsets. So they were never sent again.

**Cause.** A packing makes one append for each side of a gap, with one commit. The restore took any block that was left for proof that every frame before its commit had been packed.

**Fix.** A frame counts as packed only if it is not on a later side of a gap than that block. The others are packed again, with their stamps.

**Test.** `test_restore_drops_log_rows_and_keeps_their_offsets`.

**Cost.** None.
