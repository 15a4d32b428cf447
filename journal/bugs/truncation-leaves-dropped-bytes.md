# truncation-leaves-dropped-bytes

State: partly fixed.

Found by a model that tested the limits that the docs admit.

**How it showed.** While `fablock truncate` erased, another peer held the column for 0.4 s. The command succeeded, and the dropped rows stayed in the file.

**Cause.** The unlock erases in turns with other holders, and gave up after a wait of 250 ms. Only the next truncation took the work up.

**Fix.** What is left goes to a task of the peer, and closing the table waits up to 10 s for it. Letting any later owner finish was weighed: it would have to learn of the work from the record, and would then do it all in one hold, which the turns are there to avoid.

Rows still stay until the next truncation if the hold outlasts the truncator's close by 10 s, or the truncator dies or is revoked between its turns.

**Test.** `ContendedTruncation.TruncationLeavesDroppedBytes`. `ClosingTruncator.TruncationLeavesDroppedBytesBehindAVeryLongHold` shows what is left, as an expected failure.

**Cost.** A close can take 10 s longer.
