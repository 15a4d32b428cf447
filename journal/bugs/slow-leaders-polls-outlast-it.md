# slow-leaders-polls-outlast-it

State: fixed for a change of leader.

Found by a model that ran the whole suite.

**How it showed.** `Leeway.StallingLeaderOfBusyStripeKeepsLead` began to fail. Over a second after a stalling leader had been replaced, a row still waited 150 ms.
The bug is older: at `65dd1109` the scene breaks that limit with 5 of the seeds 1 to 12, and the test's own seed had been lucky.

**Cause.** A link first polls at 7/8 of the time that its parcels usually take to be sealed, and learns that time from the polls that succeed. A late poll therefore confirms the estimate that made it late, which falls by only 1/64 with each parcel.
The old leader's stalls had raised it to 88 ms. One link's parcels then waited 79 ms, and still 29 ms after 2.6 s.

We first suspected the link's share of packets, which had not grown at all.

**Fix.** A link forgets that estimate when its stripe has a new term. With each of the seeds 1 to 24, the waits are now back at the test's resolution of 50 ms by the fourth stall.

| Also weighed | Why not |
|---|---|
| Forget the pace and the share too | They spare a new leader that takes over in an overload |
| Poll earlier now and then, under any leader | It would also help after stalls that cost no lead. But it changes every link's packets, and has not been measured on machines |

**Tests.** That test, unchanged, and `SendersTick.ANewLeaderIsNotPolledAsLateAsTheSlowOneBefore`.

**What is left.** If a leader recovers and keeps its lead, a light sender's estimate still falls that slowly. The fix has run only in the simulator.
