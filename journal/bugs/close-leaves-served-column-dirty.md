# close-leaves-served-column-dirty

State: fixed.

A model saw a column dirty after `fablock append` had succeeded. Five uncontended tries over slow links did not repeat it.

**Cause.** It needs a peer that is serving the column as it closes. The close gave its tasks one second, and the last writes of the mailboxes half a second, and then ended the life with the column still held. Over a slow link a release takes longer.

**Fix.** The close waits for as long as the server answers, and gives up after 2 s of silence. One bound by the clock is left, of 10 s and 32 round trips, for a task that waits for another peer's lock.

**Tests.** `Close.OverASlowLinkLeavesNoColumnDirty` and `Close.DoesNotOutwaitASilentServer`.
