# power-loss-brings-back-dead-writers-row

State: partly fixed.

Found by a model that recorded the core under faults, by reading. It was shown later.

**How it showed.** A writer died before its commit, and its row reached the disk. The next holder wrote over that row. The power then went, when the disk had the later record but not the later row. The restore named no loss, and readers got the dead writer's row in place of the confirmed one.

**Cause.** The old frame is intact at that position, and nothing compared its epoch with the column's log of cuts.

**Fix.** The restore does. It saves such a row, erases it and names the loss, so readers meet damage there.

**A trap.** An owner whose record has gone back can log a cut before confirmed rows, which this rule would then erase. So the restore of such a column forgets its cuts.

**Test.** `test_power_loss_brings_back_dead_writers_row`.

**Cost.** None outside a restore.

**Abandoned drafts.** Such a draft logs no cut, and within one hold no rule of the restore could tell: the disk is that of a history in which the abandoned row was the one committed. So the writer prevents it. By path on a disk, each grant of a column reads the line at its tail. If rows lie there that no cut accounts for, their headers are erased and synced before the next row is stored. A second draft in one hold does the same to the first. A steward leaves such a column to a sender.

`PowerLossAfterADraft` has the tests, for the same hold, the next one and a transaction. They replace `test_power_loss_brings_back_abandoned_draft`, which had no drafts and so took the frame out of the writer's sight. `StewardOnADisk` has the steward's part.

It costs one more read for each grant of a column on a disk, and a sync under the lock after each abandoned draft. Keeping a line of each draft back until its commit would need no sync, but adds a write to every commit.

**A trap.** A draft's header survives if a plain write begins just after it. Erasing it would then change plain bytes, so a domain that has any is left alone.

**Dead stewards.** An office logs no cut, and its next term wrote over the rows of a pass that had never happened. On a disk a steward now leaves any row past the tail to a sender, whose grant erases and syncs it. `StewardOnADisk.PowerLossBringsBackDeadWritersRow` is the test. After a steward's death between its frames and its journal, each column of that pass costs a lock and a sync, and its rows take the lock for 50 ms.

**Older cuts.** The head line has only three cuts, so later deaths hid the one that mattered. The restore now reads the spilled ones too, as far back as none is missing. That keeps the trap above shut: a cut that the restore has forgotten is a missing link. The test has a case with eight later deaths.

**A spilled cut is synced** before the head line forgets it, or the disk could have that line without the spill. That puts a sync into a reclaim, but only on a disk, and from a column's fourth death on. `DeadWritersRowReturnsOnceItsCutHasLeftTheHeadLine` is the test.

**What is left.** A dead writer's rows are not erased. They come back unnamed if their cut has left the head line, and the region had no room to spill it. The test's expected failure stands for that, by taking the spilled page away. By reading, a draft that a truncation has zeroed, with no sync, can also come back before the next row.
