# truncating-tails-splits-joint-row

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** `fablock_truncate_all()` with `FABLOCK_TAIL` for two columns, beside a process that appended to both at once, left 12 rows in one and 4 in the other. It did so at the first try, 6 times of 6.

**Cause.** It came with the fix of [truncate-all-refuses-tail](truncate-all-refuses-tail.md), which read each tail by itself and with no lock. A row that was committed between the two reads was dropped from the second column only.

**Fix.** One `bounds_all()` gives all the tails, at one moment.

**Test.** `test_truncating_tails_splits_joint_row`, which fails without the fix.

**Cost.** Such a call locks its columns twice. Positions of `NULL` still lock them once.
