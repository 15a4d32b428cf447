# restore-calls-kept-rows-lost

State: fixed.

**Who found it.** A model that tested Python and asyncio, in 23 of 63 random histories with no fault.

**How it showed.** After one append was refused as full, a restore said that it "took out 20 rows of appends that are not whole or not committed", and saved them. They were confirmed rows that the dataset still had,
so an operator who put them back doubled them.

**Cause.** The copies of [refused-append-keeps-dropped-rows](refused-append-keeps-dropped-rows.md), together with this work's own rule that a restore saves and names every intact block that it erases.

**Fix.** That bug's fix leaves no copies after a refusal. A writer that dies while it packs still does, so the restore also passes over a block whose rows are in a frame of the log that is older than the block's commit.
The numbers alone would not do: an append that never committed had numbers that later rows took. If the log is damaged the copy may be all that is left, so it is saved as before.

**Cost.** None.

**Test.** `DatasetRestore.RestoreCallsKeptRowsLost`, which counts 53 rows and not 50 with the fix taken out.
