# truncation-leaves-dropped-bytes

State: fixed.

Found by a model that tested the limits that the docs admit.

**How it showed.** While `fablock truncate` erased, another peer held the column for 0.4 s. The command succeeded, and the dropped rows stayed in the file.

**Cause.** The unlock erases in turns with other holders, and gave up after a wait of 250 ms. Only the next truncation took the work up.

**Fix.** What is left goes to a task of the peer, and closing the table waits up to 10 s for it. Letting any later owner finish was weighed: it would have to learn of the work from the record, and would then do it all in one hold, which the turns are there to avoid.

That left the rows if the hold outlasted the truncator's close by 10 s, or the truncator died between its turns. In both a life has ended, which every peer knows without a read. So the repair that precedes each call under a column's lock
looks at the head line if any life has ended since it last did, and finishes an erasure that it finds. The record has no bit to spare for this. Marking each turn's release as cut short would have made every appender finish the work, and used up the log of cuts.

**Test.** `ContendedTruncation.TruncationLeavesDroppedBytes` and `WhoseTruncatorDiesBetweenTurnsIsFinishedByTheNextAppend`, and `ClosingTruncator.LeavesWhatAVeryLongHoldKeptFromItToTheNextAppend`.

A column that nobody used again still kept the rows. The second fix had hidden that by adding an append to the test, and a reviewer had it put back. Now the peer that sweeps a life
[looks for what it left](../erasing.md#what-an-ended-life-leaves), in datasets too. `ClosingTruncator.TruncationLeavesDroppedBytesBehindAVeryLongHold` and the two `ContendedTruncation.WhoseTruncatorDies…` tests with no append show that.

**Cost.** A close can take 10 s longer. On memory, one more read for each peer and column after a life has ended. If that meets a living truncator's erasure, the rest is done in one hold. Half a second after a sweep, one peer reads every domain's entry and head.
