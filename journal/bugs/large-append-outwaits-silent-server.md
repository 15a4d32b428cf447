# large-append-outwaits-silent-server

State: fixed.

Found by a model that tested the last fixes.

**How it showed.** An append of 3 MB with a timeout of 0.2 s ended `unknown` after 4.5 s, when its server fell silent in the middle of the row. The manual allows 2.5 s.

**Cause.** The row's store waited out 2 s of silence, and the commit that followed then started a grace of its own.

**Fix.** The commit's grace is counted from before the store.

**Test.** `TwoStripes.LargeAppendOutwaitsSilentServer`.

**Cost.** A row whose store has used up the grace on a slow link puts up with 2 s of silence at its commit, and no longer 2.5.
