# An overloaded leader keeps its lead

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

**The problem.** With 256 peers on 44 machines, mirrors took the lead 68 times in one run of 15 s. Each time every peer connected and sent everything again.

**How we found the causes.** We logged each late tick of a mirror, and the reason for each change of leader. With 128 peers and six servers on four cores of one machine, ten leaders were deposed in 50 s. The 44 machines showed the same.
We had suspected the hand-over for a checkpoint that falls behind. None of the changes that we read had that reason.

| What the traces showed | Now |
|---|---|
| A leader's core ran in fits, with gaps of 100 to 300 ms, and the others campaign after 140 | They allow it *leeway* |
| A leader stepped down because it heard no follower | It allows the same |
| Slow clients kept trying the followers, so the leader seemed out of their reach and handed over | The same, and a growing number of clients counts as being reached |
| The preferred mirror took the lead back 2 s later, in the middle of the overload | Not while any mirror is overloaded |
| A link's tick grew to 100 ms, and fell by an eighth at each packet | It falls by halves |
| By reading: when any link reconnected, its peer wrote its rings again on every stripe | Only on a stripe with a new term, and only upon an answer |

A mirror is overloaded for 3 s once it has had three gaps of 60 ms within 1.5 s. It then asks for 1.5 s of leeway in its reports, and the others remember that for 3 s.
The first long stall of 1,024 peers' load came after half a minute with none, so a leader also asks for 100 ms for each step of the crowd factor. Its clients already waited that much longer.

| Option | Verdict |
|---|---|
| Longer timers for everybody | Not built. A lost machine already misses its target |
| Leeway after any one stall | Not built. One pause would slow the next failover |
| A thread that sends heartbeats beside the core | Not built. It would hide a core that hangs, and does nothing for a full network |
| Leeway after repeated stalls, and in a crowd | Chosen. Its cost is that a leader which is lost during an overload is replaced 1.5 s later |

**What it gained.** These are single runs on different machines, and the changes were not measured one by one there.

| | Before | After |
|---|---|---|
| 256 peers, 65,536 columns: leaders deposed under load | 7 in 5 s, at 1 M/s on 4 stripes | None in 15 s, at 2 M/s on 8 stripes |
| 1,024 peers, 4,096 columns, 400,000/s: the same | At least 4 in 7 s | None in 20 s |
| Attempts to revoke a healthy peer there; links that failed | 23,149; 778 | 44; 6 |
| One host's longest wait in the last second | 16 s | 0.9 s |

So healthy peers are still revoked among 1,024, though far fewer. Two leaders still handed over while 256 peers were opening the region, which led to the rule about a growing number of clients. That rule has no test of its own.
In the simulator, leeway alone kept the lead, but rows still waited 202 ms at 0.7 s after the last stall. With the senders' changes they wait under 20.

**Not done.** Stripe 0 took 75,000 packets a second from 1,024 peers, where the other stripe took 29,000. Heartbeats could share the relay, but a paused relay would then cost its whole host their lives unless they left it within a lease.
