# restore-drops-rows-for-annex-label

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** The label of a dataset's annex was zeroed. `check` passed and `cat` gave every row, but a restore called the added column lost and took out all 10,000 rows.

**Cause.** The restore read the added columns only if the label was there. Readers and `check` never looked at the label.

**Fix.** The restore goes by the head line's flag or the label, and writes the label again. `check` names a lost label.

**Test.** `SourceLoss.RestoreDropsRowsForAnnexLabel`.

**Cost.** If the annex has no sources, the restore names a possible loss, because it cannot tell a lost label from a wiped first page.
