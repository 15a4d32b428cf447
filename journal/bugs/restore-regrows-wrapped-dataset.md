# restore-regrows-wrapped-dataset

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A dataset of 16 MiB had gone round its ring. It was drained and grown in place, and its stripe then went back to a copy. The restore kept the grown size, and erased 142 of the copy's 150 rows.

**Cause.** It chose between the sizes by the log's frames. A log has at most 1 MiB, so those lay alike under both.

**Fix.** It counts the blocks whose headers are in their right places too. Preferring the old size on a tie would have passed the case, but would lose the blocks of a dataset whose own lines alone went back.

**Test.** `test_restore_regrows_wrapped_dataset`.

**Cost.** A restore reads such a dataset twice more.
