# guards-append-spreads-outage-to-healthy-stripe

State: open. It came with the fix of [guards-row-outlives-failed-unlock](guards-row-outlives-failed-unlock.md), which was kept, since a wrong answer is worse than a wait.

Found by a model that tried to break the later fixes of fences and `run`.

**How it shows.** A process holds unrelated domains on two stripes. One stripe goes out during an append through its guard. The other guard's unlock gives `unavailable`, and its domain stays held for the outage.

**Cause.** The append is bound to every guard that was open when it began, and their releases wait for it.

**Why it is left.** This program makes the same calls as the leader whose helper appends through a second guard, and for that one the wait is the promise. Rows that take their own lock have always had this price, and `independent()` as the way out.

**Why no fix is possible with these calls.** Take a guard on a healthy stripe, and a commit through a second guard that has been sent to a server which does not answer.

1. The process cannot tell a server that has lost the commit from one that will make it later. Only that server can revoke the life there, so nobody can call the commit back.
2. If the first guard is released, its next owner can begin at once, and the commit can land after that.
3. The manual promises that no change which began under a guard lands behind that guard's next owner.

So whoever keeps that promise must keep the lock. This test and `FailedUnlock.GuardsRowOutlivesFailedUnlock` make the same calls, meet the same fault and ask for opposite results, so no library passes both.
Asking the second server before each change was weighed, and not built. It would spare a change that begins during the outage, but not one that the outage overtakes, and it costs each change a round trip.

**What would help.** It takes a new call: let a guard say that it is independent. Until then such workers need an independent `Table` each.

**Test.** `FailedUnlock.GuardsAppendSpreadsOutageToHealthyStripe`, an expected failure.
