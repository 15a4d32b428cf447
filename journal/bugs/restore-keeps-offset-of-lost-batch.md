# restore-keeps-offset-of-lost-batch

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** One page of a source's last batch was zeroed, and another source's batch followed it. The restore took the batch out but left its offset, so the worker never sent those 5,000 rows again.

**Cause.** Each new block was given all the stamps that the log still had, which included those of earlier batches. The restore believed the stamps of every block that it kept.

**Fix.** A block now gets only the stamps of its own rows. In a block that the release wrote, the restore clears the stamps that belong to a lost batch before it. [The rule for offsets](../offsets-after-a-restore.md) has the design.

**Test.** `SourceLoss.RestoreKeepsOffsetOfLostBatch`, and `test_a_block_that_repeats_a_lost_batchs_stamp_does_not_keep_its_offset` on a saved backup of the release.

**Cost.** None.

**The same mistake elsewhere.** A packing across a restore's gap writes two appends, and the second had the stamps of both. Each now has its own. My first restore still got that case wrong, because it took a kept block's commit for the end of what was kept, and the two appends share one commit.

**What is left.** A released packing that repeats the stamp of a lost batch is believed if both that batch's header and its manifest are gone, since nothing then says where the packing's own rows began.
