# follower-rereads-column-after-restore

State: fixed.

Found by a model that tested the operator's tools, and by one that recorded a pipeline.

**How it showed.** A cursor was saved after one restore, and the operator then went back to an earlier backup. The follower was told `truncated`, was sent to the head, and got all 1,000 old rows again. `read` advised the same.

**Cause.** The search for the last row before a lost position looked only one ring's length back. A position past another restore's jump found nothing there, and both callers fell back on the head.

**Fix.** `where_rows_were_lost` serves both callers. The rows lie side by side in the order of their positions, whatever gaps those have, so it finds the last one before the cursor by halving the ring.

**Test.** `test_follower_rereads_column_after_restore`, whose backup has a gap of its own too.

**Cost.** About 20 more reads, once, for such a cursor.
