# unreachable-mirror-takes-and-keeps-the-lead

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** A reinstalled mirror listened where no other machine could call it. It called the others, asked for the lead and got it. One local worker kept it there, and every other peer was revoked.

**Cause.** A bid needed only a connection, which could be the bidder's own. And a leader hands back only if no peer at all reaches it.

**Fix.** A leader now passes over the bid of a mirror that does not answer its own call. A mirror that has moved is excepted, since the others do not call its new address.

**A lead that it has won.** Such a mirror could still win an election, and a local peer then kept it in office. Now a follower that clients keep coming to calls the leader itself. After 0.5 s in vain it says so,
and the leader hands over to it, whatever peers the leader has. The leader must be able to call that follower, so the lead does not come straight back.
Weighing the peers that reach a leader against those that do not was not built, since it passes the lead around for ever when each mirror has some.

**Tests.** `Strain.UnreachableMirrorTakesAndKeepsTheLead`, `Strain.UnreachableMirrorKeepsALeadThatItHasWon` and `test_unreachable_mirror_keeps_a_lead_that_it_has_won`.
The last could never have passed as first written: its newcomer reached one address of three, and needs two. It now names that mirror alone.

**Cost.** One more value in a report, which earlier releases read as the old one. A mirror that has moved is still not called, until the others have the new URL.
