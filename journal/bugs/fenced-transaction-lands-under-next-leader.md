# fenced-transaction-lands-under-next-leader

State: fixed.

Found by a model that tested the servers.

**How it showed.** A transaction `under` a leader's guard ended `unknown` while its stripe's link stalled. The leader unlocked on another
thread, a standby took over, and then the row landed.

**Cause.** A guard that the transaction only names took no part in the commit. What ordered its release behind the commit was the
committing thread's own fence across stripes, which another thread does not have.

**Fix.** When a commit is left in doubt, each guard that it did not change gets the decider's grant in its `Tie`, as a tied column's
would. Its unlock then waits until that grant has ended, or ends the life. That covers a guard whose writes turned out to be empty too.
Nothing is noted after a commit that was answered, so the ordinary unlock reads no other stripe.

**Test.** `SilentServer.FencedTransactionLandsUnderNextLeader`.

**Cost.** Behind a server that stays silent for 2 s more, the leader's life ends, as it does for a tied column.
