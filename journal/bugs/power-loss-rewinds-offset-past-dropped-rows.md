# power-loss-rewinds-offset-past-dropped-rows

State: open.

**Found by** a model that tested the core with a record, in 5 of 10 random trials on a real ext4.

**How it showed.** A source's 100 rows were on the disk, and a consumer truncated them. The power went when the disk had the later erased pages, but not the first ones or the head line. The restore said that the source went back to 46, and its worker sent 54 consumed rows again.

**Cause.** The restore goes by the synced offset of the dropped rows only if none of the source's rows is left. One dropped row that comes back hides it.

**What was tried.** Taking the higher of the two in every case is one line, and passed the test and the suite of sources. It was undone after reading. The dropped offset is synced before the drop is committed, and the rows are not synced. So take a consumer that drops rows and appends its results in one transaction, which the loss of power takes together with the source's later rows. Today the source sends those again, and the pipeline is whole. With the change they would never be sent, which widens a loss to cure a duplicate. The restore could tell the two only if the head line were synced before the erasure, which is one more sync under the lock for each drop. That was not built.

**Test.** `test_power_loss_rewinds_offset_past_dropped_rows` is an expected failure.
