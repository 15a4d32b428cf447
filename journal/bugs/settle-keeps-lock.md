# settle-keeps-lock

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `settle` for an offered row held the column's lock for over a minute, through a server 4 ms away.

**Cause.** It looked for the row among 20,000 with one round trip for each.

**Fix.** It reads them in windows that double up to 1 MiB. It still holds the lock meanwhile, for one round trip a MiB of what that one hold committed, and a hold that serves lasts only so long.

**Test.** `Tokens.SettleKeepsLock`.

**Cost.** It reads whole rows, not only their headers.
