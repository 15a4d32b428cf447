# restore-loses-sources-with-status-0

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** The last tenth of a backup's copy was zeros. The restore exited with 0, and the sources and limits were gone.

**Cause.** Zeros are a valid table with no sources, and nothing asked for the label of an annex that was in use.

**Fix.** The restore names the column if both the label and the count of slots are gone. It then reads every slot, and keeps those that are intact.

**Test.** `SourceLoss.RestoreLosesSourcesWithStatus0` and `SourceLoss.ASourcePastTheWipedStartOfItsTableIsKept`.

**Cost.** None.
