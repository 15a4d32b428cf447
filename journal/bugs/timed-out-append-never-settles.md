# timed-out-append-never-settles

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** An `append` timed out behind a paused holder. Once the column was truncated its token could never be settled, with no crash at all.

**Cause.** An offer's token could be settled only by finding the row.

**Fix.** It now leads to the verdict, which the sender copies before it uses the slot again. See [tokens.md](../tokens.md).

**Test.** `Verdicts.TimedOutAppendNeverSettles`, and `Verdicts.OutlastASenderThatDied`.

**Cost.** Format 3. Such a token is longer, and its fields no longer read as an epoch and a position.
