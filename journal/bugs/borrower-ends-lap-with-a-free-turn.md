# borrower-ends-lap-with-a-free-turn

State: fixed. It was on main for 25 minutes, and in no release.

Found by the fault search, in `swarm/leaders/3/2/1000`.

**How it showed.** A waiter was passed three times among two peers, which breaks promise 5.

**Cause.** A borrower that chose its heir from the slots of its dash gave the column to the office whenever none of them waited. In the last live seat it had passed no live seat, so that turn took nobody's place (L2). The ordinary release begins a new round there.

**Fix.** It then takes the ordinary way.

**Test.** The search, through the removal "loans: a borrower gives the office a turn that is no seat's".
