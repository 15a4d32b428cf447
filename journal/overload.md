# An overloaded leader keeps its lead

**The problem.** A leader that is short of cores runs in fits, with gaps of 100 to 300 ms, and the others campaigned after 140. Each new leader must welcome every client and take all that they send again, which adds to the overload.
[The earlier entry](not-landed/overload.md) has the traces, the options and the runs on 44 machines. This one says what was carried over from it.

| Change | Taken? |
|---|---|
| Leeway after three stalls, and in a crowd | Yes, but 1 s and not 1.5, so that a failover ends within the 2 s that a guard's call waits |
| No hand-over to the preferred mirror in an overload | Yes |
| A growing number of clients counts as being reached | Yes. It still has no test of its own |
| A link's tick falls by halves | Yes |
| Rings are written again only upon an answer, and only on a stripe with a new term | Not at first, since the tests recovered without it. [That was wrong](bugs/overload-fills-senders-memory.md) |
| A slow start in a crowd, and stewards that dial ahead | No. They are speed work |

One change is new. A link sends no relaxed run while an answer is overdue, so a server that has stalled gets no more rows until it answers. It came from [lost-replies-stall-stripe](bugs/lost-replies-stall-stripe.md).
Other requests already had a credit of 512 KiB for each connection, and heartbeats a line of their own. Elections still share the stripe's thread, since a thread of their own would hide a core that hangs.

**What each gained,** in the simulator, with a leader that stalls eight times for 70 to 450 ms. With leeway alone it kept its lead and nobody was revoked, but 0.7 s after the last stall rows still waited 202 ms. With the tick's change too they wait under 20.
The tests are `Overload.*` in `tests/failover`.

**The cost.** A leader that falls silent within about 6 s of an overload is replaced 1 s later. With 128 clients or more it is always 0.1 to 0.5 s later.

**Its bounds.** Stalls count [only on a busy stripe](bugs/stalling-leader-keeps-lead-for-ever.md). Leeway runs out [by the clock](bugs/leeway-of-one-second-lasts-many.md), and a failover spends it [once](bugs/deaf-leader-gets-leeway-twice.md).
A slow leader [hands over after 2 s](slow-leaders.md).

**Not shown.** No large load was run on real processes. The earlier runs still had 44 attempts to revoke a healthy peer among 1,024, and nothing here changes that.

**The 20 s of silence in `mirrors-moves`** is still not traced. The old message called a follower silent even if it had answered, and a peer with an old URL could be [stranded by moves](bugs/two-moves-strand-running-peers.md). Either may have had a part, and both are fixed.
Seeds 22 and 23 held. Seed 24 ran while the load average reached about 300. Its commands found all three mirrors silent, and then electing, and it failed the check that mirrors spare healthy peers and become whole again. The details of that run were not kept. The same seed held at a load of 70, which does not clear it.
It held once more at a load of over 100, after the later changes. Those ended [several ways in which starved mirrors kept losing their leaders](bugs/overload-fills-senders-memory.md), which look like that failure, but nothing shows that they were its cause.
