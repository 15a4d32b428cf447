# full-column-keeps-lock

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Through a server 4 ms away, a peer whose submits met a full column held its lock for many seconds, so nobody could truncate it.

**Cause.** Each refused row read the head again, in a round trip of its own.

**Fix.** Once a batch has found the column full it reads the head no more. Only the holder can move it.

**Test.** `Refusals.FullColumnKeepsLock`.

**Cost.** None.
