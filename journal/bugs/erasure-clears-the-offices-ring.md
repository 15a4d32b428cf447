# erasure-clears-the-offices-ring

State: open. It delays a steward, and loses nothing. It has no test of its own yet.

**How it showed.** `fablock-search swarm --mix growth` fails with "promise 5: the office was passed 3 times, among 2 peers", for seeds 88 and 106 of the first 106. That mix is not in CI. `fablock-search replay swarm/growth/88/2/1000` showed it when this was written.

**Cause, as read from that trace.** On memory, a borrower that erases dropped rows asks `HandoverLock::wanted()` between its steps. That begins a round, which clears the bell, and looks at the seats' slots but not at the office's. The release then finds the bell silent, and frees the column though the office waits. No growth was under way. Larger columns probably just make erasures of several steps more common.

**Likely fix, not tried.** `wanted()` should read the office's slot too, and ring again if the office waits.
