# restore-erases-synced-rows-of-dataset

State: fixed.

Found by a model that recorded the core under faults.

**How it showed.** By path, the power failed after a packing's record had reached the disk and before its block had. The restore erased 3,000 synced rows that still lay in the log, and saved none.

**Cause.** The restore never looked before the log's head, and it erased that part.

**Fix.** Before that erasure, a damaged dataset's log is searched for frames whose blocks are missing. They are packed again into the lost blocks' place, under their old numbers, and the rest of the restore finds them as it does any block. Frames that have lost their manifest, and so their numbers, are saved and named. Moving the head back, as the finder proposed, fails once the log has lapped in memory.

**Test.** `UnwrittenPages.RestoreErasesSyncedRowsOfDataset`, and the story `LostPacking` of `CutShort`.

**Cost.** A restore reads a damaged dataset's blocks up to three more times.

**What failed.** My first version trusted a block that it had written before a loss of power, although its stamps had not landed. The source then went back to 0 beside its rows. Such a block is now written again.

**What is left.** If the log's pages were overwritten or erased on the disk before the block reached it, the rows are in neither place. The restore names that loss.
