# recent-copy-repeats-epochs

State: fixed.

Found by a model that tested the limits that the docs admit.

**How it showed.** A file was copied while its worker ran on and was killed. The copy was put back, and passed without 1,000 confirmed rows.

**Cause.** The count that exposes a copy rose only every 500 ms.

**Fix.** [Each write is counted](../latest-copy.md#counting-each-write) in the file and in the mapped mark, before it is confirmed.

**Test.** `FileIdentity.RecentCopyRepeatsEpochs`, and `AWriteToACopyThatLacksTheLastOneIsNotConfirmed` for a peer that is still there.

**Cost.** 0.1 to 0.2 µs for each append by path.
