# refused-append-keeps-dropped-rows

State: fixed.

**Who found it.** A model that tested Python and asyncio.

**How it showed.** A dataset with 20 loose rows refused a large append as full. Its owner dropped every row, which is the usual answer. All 20 stayed in the file, and the next restore wrote them to
`taken-rows.jsonl`. The release keeps the bytes too.

**Cause.** A large append first packs the loose rows into blocks past the tail, and only then finds that its own rows do not fit. The heads' `written` rose only after all the blocks were there, so nothing
recorded the copies, and a drop erases only up to the first kept block. A writer that is killed, revoked or out of disk while it packs leaves the same copies. The tester's case has only the refusal.

**Fix.** `written` rises before each block, so it bounds every block, committed or not. `erase_past_tail` erases from the manifest's tail to that bound. It runs when a write fails, before the next write, and in every drop.

Checking for room before packing would have mended only the refusal. Looking for a header at the tail would miss a killed writer whose later lines landed and whose first did not. Raising the bound once, to the end of the
free space, would have shown the dataset as full in `status` during every large append.

**Cost.** One word and a fence for each block, where there was one for each append. A block holds up to 512 KiB. Copies that the release left are not on record, and go when later blocks overwrite them or at a restore.

**Tests.** `DatasetCrash.RefusedAppendKeepsDroppedRows` and `DatasetCrash.ADropErasesWhatAWriterKilledAtAnyStepHadPacked`. Both fail with the fix taken out. The first draft of the former passed without it: in a dataset of the least
size a drop's erasure starts at the beginning of the page, and took the copies with it.
