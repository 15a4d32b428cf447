# stalling-leader-of-busy-stripe-keeps-lead

State: fixed. The first fix, below, was partial, and [a measure of slowness](../slow-leaders.md) has replaced it.

Found by a model that tried to break the fixes of servers and restores. It came with [leeway](../overload.md).

**How it showed.** The leader alone kept stalling for less than a second at a time, on a stripe with 16 client processes or one that still logged 300 KB a second. It kept its lead, and every call waited out its stalls.

**Cause.** A sick machine under a busy stripe looked like an overload, in which a new leader would only add to the load.

**Fix.** A mirror adds up the stalls in which its process used less than half a core. At 2 s in one overload, a leader hands over, unless another mirror has been overloaded within a minute.

| Also weighed | Why not |
|---|---|
| Hand over after any stalls that only the leader has | Only the leader has the clients' work, so that is just how a true overload looks |
| A wait that grows with each hand-over | Three mirrors would pass the lead round before any wait had grown |

**Tests.** `Leeway.StallingLeaderOfBusyStripeKeepsLead`, `Leeway.ALeaderThatItsOwnWorkStallsKeepsTheLead` and `Leeway.StallsThatFollowTheLeadMoveItOnce`, in simulated time.

**Cost.** Stalls that follow the lead, as under a small quota of processor time, move it once a minute. A second sick machine keeps the lead for that minute.
So does for good a virtual machine that counts stolen time as its process's own.

To the mirror, stolen time looked just like its own work. The second fix reads the machine's count of stolen time, and `SlowMirrors.LeaderWhoseTimeIsStolenKeepsTheLead` now passes.
