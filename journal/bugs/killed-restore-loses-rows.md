# killed-restore-loses-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** In the simulator a restore was killed inside its write of a lock's record. The next one took out a confirmed row, or left half of a
committed transaction.

**Cause.** It wrote each record with `Cell::post_first`, which is meant for garbage and starts the tags afresh. Torn over a good record, that shows
the commit before the last, or nothing.

**Fix.** `replace_record` reads the line and writes it as an owner would. A record with one flipped bit first gets that bit back, which changes one
word. One that is past mending first has both its values wiped under unchanged tags, since a tear could otherwise expose the older half as if it were
sound. It is written twice, so that the half which damage could bring back is not from before the restore. See [the note on restores that are cut
short](../restore-again.md).

**Test.** `Restore/CutShort.KilledRestoreLosesNothingInsideAnyWrite`, which kills a restore inside every write and compares the end with an unbroken
one's.

**Cost.** Six writes of each record in a restore, where there were two or three.
