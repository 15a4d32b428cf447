# refused-batch-drops-kept-rows

State: fixed.

**Who found it.** A model that built a pipeline from the manual.

**How it showed.** A batch that was refused as too large dropped 4,500 kept rows. The manual also admitted that a batch's drop stayed if its writer died before the
commit.

**Cause.** Blocks were dropped one at a time as the new ones were written, before anything was known of the rest of the write.

**Fix.** The limit of bytes drops blocks after the commit. Blocks go earlier only if the ring has no room, and only after a rehearsal has shown that the whole write will
fit and that no hold is in the way. See [planning-drops.md](../planning-drops.md).

**Test.** `test_refused_batch_drops_kept_rows`, for a batch that is too large and one that a hold stops, and `RetainedDatasets.DeadWritersBatchDropsKeptRows`.

**Cost.** A batch for a kept dataset takes two more round trips. In a full ring it is also copied once more in memory. The disk needs room for the limit and one batch, so
a kept dataset on a full disk now refuses a batch where it used to free pages first.

**What else was tried.** When the ring needs the space, the old rows must be overwritten before the new ones can be committed. No order of writes keeps them if the writer
then dies.
