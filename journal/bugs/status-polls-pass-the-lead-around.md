# status-polls-pass-the-lead-around

State: fixed.

Found by the model that fixed [slow-follower-takes-the-lead](slow-follower-takes-the-lead.md), whose script went on failing. The fix of [local-reader-keeps-cut-off-leader](local-reader-keeps-cut-off-leader.md) had caused it.

**How it showed.** While a stripe had no peer and `fablock status` ran in a loop, the lead went round the three mirrors every second or so, the slow one too.

**Cause.** Each command asks every mirror once. A follower took any unbroken series of such calls for clients that could not reach the leader, and the leader saw no peer.

**Fix.** It now takes one client that keeps coming back, told by its stream. Counting only peers would have left out a client that is cut off as it opens the region. I first blamed the crowded machine, and the mirrors' own messages showed the rounds.

**Test.** `Strain.StatusPollsPassTheLeadAround`.

**Cost.** A few words for each client that was turned away in the last second.
