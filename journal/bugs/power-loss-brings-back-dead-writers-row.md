# power-loss-brings-back-dead-writers-row

State: partly fixed.

Found by a model that recorded the core under faults, by reading. It was shown later.

**How it showed.** A writer died before its commit, and its row reached the disk. The next holder wrote over that row. The power then went, when the disk had the later record but not the later row. The restore named no loss, and readers got the dead writer's row in place of the confirmed one.

**Cause.** The old frame is intact at that position, and nothing compared its epoch with the column's log of cuts.

**Fix.** The restore does. It saves such a row, erases it and names the loss, so readers meet damage there.

**A trap.** An owner whose record has gone back can log a cut before confirmed rows, which this rule would then erase. So the restore of such a column forgets its cuts.

**Test.** `test_power_loss_brings_back_dead_writers_row`.

**Cost.** None outside a restore.

**What is left.** Only the cuts in the head line are used, and a draft that is abandoned logs none. Within one hold no rule could tell: the disk is that of a history in which the abandoned row was the one committed. So the restore cannot name it either. Only the writer could prevent it, by erasing an abandoned draft and syncing that before the next row, or by keeping a line of each draft back until its commit. The second adds a write to every commit. Neither is built. `test_power_loss_brings_back_abandoned_draft` is the expected failure.
