# restore-doubles-rows-of-torn-submission

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** The last page of a `submit_many` was lost. The restore kept its other 984 rows and took the offset back, so the worker doubled them.

**Cause.** Only a submission's last row has its offset, and the restore did not look at the others.

**Fix.** The restore saves and withdraws the rows that follow a source's last offset. Erasing them was simpler, but it would have made damage in a column that had only lost its tail.

**Test.** `SourceLoss.RestoreDoublesRowsOfTornSubmission`.

**Cost.** None.

**What is left.** A restore that is cut short while it rewrites one of those rows leaves it damaged instead of withdrawn. It has been saved by then, and no reader gets it either way.
