# caught-up-reader-told-of-loss

State: fixed.

Found by a model that tried other systems' bugs on this one.

**How it showed.** A reader had read every row. The region was restored with no loss, and the column was truncated. The reader's next read failed with `truncated`, which it could not tell from a real loss. A dataset did the same after `drop_before`.

**Cause.** The truncation moved the head past the restore's gap, and a read compares its position only with the head.

**Fix.** A truncation or a drop stops where the last dropped row ends, before any gap. Readers already pass a gap at the head, so no reader and no format changed. `bounds` still gives the far side.

The first idea was to let a reader through if only whole strides lie between it and the head. That needs no write, but it hides a real loss: after a backup is put back, a reader that had read one lost row is whole strides from the head as soon as one new row
of that size has been dropped. `CaughtUpReader.IsStillToldIfItReadARowThatWasLost` has that case.

**Tests.** `CaughtUpReader.*`, for each way to truncate and to read, and `CaughtUpDatasetReader.*`.

**Cost.** Up to three reads in a truncation that crosses a gap. The column keeps its gap until a later row is dropped, so until then it grows by powers of two. A dataset's `bounds` reads the whole log and a block's header while its first row is before a gap.
A head that an earlier release has already moved stays where it is.
