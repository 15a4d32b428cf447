# ending-hold-makes-retention-drop-all

State: fixed.

**Who found it.** A model that tested the C and C++ interfaces.

**How it showed.** A hold had let a dataset fill up, and ended while a writer was being refused. 28 rows were left where the limit kept 390.

**Cause.** Any `column_full` was taken to mean that the log's rows were too many for an empty ring, unless a second look found a hold.

**Fix.** A rehearsal decides how far to drop, whatever the holds are, and a hold can only forbid that drop. The change in [planning-drops.md](../planning-drops.md) had
done this before the report was read.

**Test.** `RetainedDatasets.EndingHoldMakesRetentionDropAll` ends the hold at every step of an append.

**Cost.** None of its own.
