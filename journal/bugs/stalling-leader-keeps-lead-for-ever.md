# stalling-leader-keeps-lead-for-ever

State: fixed on a stripe that is not busy. The rest is [stalling-leader-of-busy-stripe-keeps-lead](stalling-leader-of-busy-stripe-keeps-lead.md).

Found by a model that tried to break the fixes of servers and restores. It came with [leeway](../overload.md).

**How it showed.** Thirty busy loops starved only the leader of a nearly idle stripe. It was never replaced, and 15 s saw 17 to 19 appends, with a median of about 0.8 s.

**Cause.** A mirror granted itself leeway by its own stalls, without end. Nothing asked whether the stripe's load could have caused them.

**Fix.** A stall counts only if, within the last 3 s, the stripe has logged 300 KB a second for half a second, or the mirror has had 16 client processes.
The rate lies between two measured loads: the finder's logs 110 KB a second, and that of `Overload.*` 980. The count of clients is a judgement, for crowds that are still joining or only read.
In one run of the finder's script the leader was replaced, and the median append took 6 ms.

**Not chosen.** Counting entries tells the two loads apart less well, at 530 and 1,500 a second. Handing over whenever only the leader stalls would pass a real overload from mirror to mirror, since only a leader serves clients.

**Test.** `Leeway.StallingLeaderKeepsLeadForEver`, in simulated time.

**Cost.** A few clients that overload a leader with reads, or whose writes it slows below that rate for several seconds, earn it no leeway. It is then replaced after the usual silence.
