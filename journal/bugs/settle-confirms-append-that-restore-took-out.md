# settle-confirms-append-that-restore-took-out

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A loss of power left one page in the middle of a dataset's last append unwritten. The restore took the append out, and `settle` still said that it was committed. A run that mixed pages of different ages met this in 36 of 276 restores.

**Cause.** The restore takes an append out by moving the log's head past its frame, which is erased only later. `settle` believed any intact header with the token's epoch, even behind the head.

**Fix.** Behind a dataset's head, a header no longer vouches for a token that is older than the log of cuts, which such a restore resets. By reading, a full dataset had the same mistake: its rewritten manifest kept the epoch of an append whose blocks had been taken out. It now keeps that only with the blocks.

**Test.** `test_settle_confirms_append_that_restore_took_out`. The manifest's case has none.

**Cost.** The tokens of the appends that such a restore has packed give `truncated` at once, and not only after the next erasure.
