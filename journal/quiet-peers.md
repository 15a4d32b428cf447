# Quiet peers

**The problem.** On 44 machines stripe 0's leader had 25,000 packets a second, where the others had 10,500. About 9,400 were the beats of 256 peers, and every stripe also got two questions a second from each peer.
At 4 M rows a second about 200 healthy senders were revoked, and under the mixed load 92. None of those revocations can have freed much: a sender holds no lock.

**What was built.** Among more than 32 peers behind servers, a peer that holds nothing is quiet, as [the manual](../docs/membership.md#crowds) describes. Its keeper wakes as often as before, but sends a beat only if it finds a lock call or a hold under way,
or its slow beat is due. So a short hold usually costs no beat. Whoever waits behind such a hold judges it: the holder is revoked once the same request has been seen in the way twice, a lease apart, with no beat between.

These figures are from the simulator, with 4 stripes, a round trip of 2 ms and a lease of 500 ms. The columns for before count requests, and are calculated from the old intervals. The simulator counts packets, and two answers may share one.

| A second, with idle peers | 256, before | 256 | 1,024, before | 1,024 |
|---|---|---|---|---|
| Stripe 0 | Over 3,000 | 303 | Over 8,800 | 1,250 |
| Each other stripe | 1,024 | 64 | 4,096 | 256 |

When 32 holders of 1,024 peers were killed at once, the longest reclaim took 28 ms, nobody else was revoked, and stripe 0 sent 7,900 packets and 47 MB in the next 3 s. Nearly all of those bytes are rosters, which every peer still reads whole.

**On the 44 machines,** one run at 4 M rows a second and one of the mixed load at 2 M revoked nobody. The busiest server had 15,300 packets a second and a typical one 11,300. Those runs had the trunks and other changes too.

**Just after a failover.** Among 64 peers with three mirrors, four holders were killed, and a leader lost its power within the next half second. Over eight simulated runs the longest reclaim took 55 ms. No reclaim has been timed under the mixed load or in overload.

## Options

| Option | Verdict |
|---|---|
| Volatile beats, with homes spread over the stripes, as the design had it | Not built. Slowness alone removes nine tenths of the beats. What is left is 256 writes a second that ride with the steward's passes, and each peer would still read the bell on stripe 0. [The four objections](volatile-lines.md#peers-heartbeats-stay-durable) to volatile beats stand, too. At 1,024 peers homes would save about 1,100 requests a second on one server |
| Prompt for a second after each lock | Not built. Under the mixed load each peer locks every 2 s, so four in ten would be prompt, with their watchers, and could be revoked while they held nothing |
| The holder's lease in its slot | Not needed, since the beat has it. The waiter's own keeper reads that beat |
| A flag in the beat | Not needed. A quiet beat is one that announces a whole second |
| Quiet in small regions too | No. Thirty-two prompt peers cost little, and a dead sender is then found within its lease |
| One second for every crowd | No. With 33 peers a ring could go unheard for 100 ms and more. At 4 ms for each peer, somebody looks every 4 ms |
| Deleting the crowd factor | Only from the watch, the fencer, the counts and the grace. Holders still slow down by it, because a quarter of a lease is slower than the 50 ms for which a release trusts its roster, so 64 lockers would each read the bell. Links and servers use it for their own patience |

A wrong guess: we first meant to count a lease from one sight of a holder. But a hold that has ended leaves no beat either, so that would revoke healthy peers.

## The sweep

In a crowd the revoker used to bid for the baton, wait 12 ms, and read the whole roster before it began. With eight deaths or fewer it now sweeps at once. A quiet peer that has heard of a death would hear of its sweep only a second later, so it reads the swept mark before it takes over.

A life that an operator revokes has no revoker, and fell to the seat before it, which might sleep for most of a second. The others then waited a turn, and `SweepsDuty.LargeClusterStallsAfterDeaths` took 431 ms. Now whoever hears of such a death bids for the baton at once.

Each stripe still has a sweeping thread. A task shares its thread with the links, so a pass over 16,384 domains there would hold up the peer's rows, and the threads cost nothing while they sleep.

## Joining

Two contenders that overlapped could both lose a seat, which then stayed shut for a lease. Once the region was full, the last joiners read every beat each 25 ms meanwhile. Through servers the splitter now takes one round trip, and a server takes its steps together, so the first always wins.
A joiner also looks at up to 64 doors at once, where it took a round trip for each seat that had gone.

| All join at once, and fill the region | Typical, ms | Last, ms | Seats spoilt | Stripe 0 sent, MB |
|---|---|---|---|---|
| 256, before | 112 | 1,751 | 2 | 13 |
| 256 | 109 | 192 | 0 | 9 |
| 1,024, before | 354 | 6,531 | 30 | 242 |
| 1,024 | 350 | 513 | 0 | 124 |

These are from the simulator too, and the two changes were not measured apart.

## What it costs

- A quiet peer that dies silently, and is in nobody's way, keeps its seat for 10 s. So do a dead timekeeper, and a short hold that nobody wants.
- A watcher may notice a long hold a second late.
- `fablock status` listens for 2 s in a crowd, and `metrics` may be 4 s behind.
- Among 128 peers or more, the grace after a slow answer is now 3 s, where it was 1 to 3 s.

No existing test was changed.
