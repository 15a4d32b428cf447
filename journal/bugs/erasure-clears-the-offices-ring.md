# erasure-clears-the-offices-ring

State: fixed. It delayed a steward, and lost nothing.

**How it showed.** `fablock-search swarm --mix growth` failed with "promise 5: the office was passed 3 times, among 2 peers", for seeds 88 and 106 of the first 106.

**Cause.** On memory, a borrower that erases dropped rows asks `HandoverLock::wanted()` between its steps. That began a round, which clears the bell, and looked at the seats' slots but not at the office's. The release then found the bell silent, and freed the column though the office waited. No growth was under way.

**Fix.** `wanted()` and a release now look at the turns through one function, so both read the office's slot at the same times. If the office waits, `wanted()` leaves the cursor where it was, rings again and says yes. Merely ringing again would have let a long erasure keep the steward waiting.

**Test.** `Loan.AHolderThatAsksWhoWaitsFindsTheOfficeAndLeavesItItsTurn`, which catches the removal "a holder that asks who waits overlooks the office". The mix `growth` passes 300 seeds, and CI runs those.
