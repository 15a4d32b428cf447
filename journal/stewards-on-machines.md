# Stewards on separate machines

## The questions

On one machine the peers, the servers and the disk compete, and a packet costs a few microseconds. So a 32-core run cannot say:

1. What is the p99 of the headline load with stewards, when the mirrors are 2 ms apart and each has its own disk, beside the released code and NATS?
2. What fills first with 256 and 1,024 peers: a leader's packets, its rows, or a host's two cores? On one machine 256 peers run out of cores before anything else.
3. Do longer ticks and rarer heartbeats reach the large targets, or must a host's peers share a link?

The targets are stated for 32 hosts of 2 cores and 12 servers of 4, and the second question is about that very ratio. So that is the smallest cluster that answers them.

All figures are from such virtual machines, with three mirrors on disk and TLS, unless they say otherwise. Their traffic goes through tunnels that use their own cores. Each sitting had other machines, and a single machine lost up to half of its time to steal.
Times are in ms, and a pair is the p50 and the p99. No run that reached its audit had a wrong answer.

## Why the large load never finished

There were several causes, and each hid the next.

| Cause | How we knew | What changed |
|---|---|---|
| Senders' polls, resends and looks at the office grew when the steward was slow | On loopback, 64 peers with 65,536 columns had a p99 of 19. With 256 peers and 16,384 columns, 2,241 rows got receipts in 4 s, and there were 60,002 resends | [The tick](tick.md) |
| `remove_all` spent a round trip on each missing name, and the benchmark calls it first | Making 65,536 columns took 255 s. We blamed the creation, and lost a sitting to that guess | It takes 22 to 24 s, along with batched creation |
| Every host would have read all hosts' accounts from one server | By counting: 6 GB | Each reads only its own share |
| Checkpoints filled the disks | Every server wrote 255 MB/s, and followers fell out of the log | See the last sitting |
| Heartbeats, and calls to the followers of a slow leader | 47 of 256 and 584 of 1,024 healthy peers were revoked. A follower took 38,000 packets a second, and 0.64 cores for handshakes | The crowd factor, below |

## The first sitting

It had stage 2's code with rarer heartbeats. Runs lasted 10 s, and the hosts' steal was 5 to 8%.

| Load | Result |
|---|---|
| Headline | 18.6 / 126, after a first second of 1,250 |
| The same with 1,024 columns, a fixed tick of 4 ms and a warm-up of 2 s | 20.6 / 46 |
| The released code; NATS | 39 / 90; 22 / 56 |
| 256 peers, 1,024 columns, 400,000/s, a fixed tick of 16 ms | 29 / 61 |
| Large at 2 M/s, on 8 stripes | 438,000/s |
| 1,024 peers, 1,024 columns, 400,000/s, a tick of 48 ms | 164,000/s |

At 38,000 packets a second a leader spent 1.5 cores on the tunnel and 0.5 on its sockets, which is 52 µs a packet. It was full at 88,000. So 256 peers missed the p99 of 60 at a fifth of the rate, and 1,024 filled the leader at a tick that alone makes a p99 of about 100.
That led to [the relay](relay.md).

## Crowds

Each peer beat every 25 ms on stripe 0, which for 1,024 is 41,000 durable writes a second. One number, the [crowd factor](../docs/membership.md#crowds), now stretches the beats, the counts, the wait before a peer calls other mirrors, and the server's word that it is working.
That word went to every waiting heartbeat 33 times a second, so a slow leader made itself slower. A peer whose own beats are answered slowly also allows others a longer silence. Idle connections are probed every 10 s, and not every second.

The factor stops at 6, because a reclaim must fit after a beat. These changes were not measured one by one. With all but the one to the server's word, 256 peers in a deep overload lost no life, where a similar run had lost 53.

A steward's connections now use the mirrors' thread. Before that, its looks at its own server took a median of 13 to 47 ms in overload. Afterwards they took 2 to 9 on most leaders, but those were other machines and loads, and stripe 0 under 1,024 peers still took 21 to 36.

## What was tried and dropped

| Idea | Result |
|---|---|
| At the headline, a sender backs off by one delay and not four, and its pace stays a quarter of its wait | 17.6 / 41 against 17.5 / 48.5, in one run each. That is within the noise, and the backing off is there for overload |
| The same on 2 stripes, with half as long a tick again | 19.7 / 58 |
| In a crowd, a sender dials its link for parcels at a random moment within a second | Stripe 0 kept its leader, which the first rows of 1,024 peers had deposed in both earlier runs. But rows still waited 10 s, and 253 peers were revoked |

## The fourth sitting

The code is commit 2e35f2e6 with the changes above. We measured each server's steal first, and gave the four quietest the leaders of the headline's 4 stripes. NATS got the same list of machines, but elects its own leaders.
The three systems took turns, with seeds 1 to 3. Ours ran for 30 s and the others for 15, after a warm-up of 1 s. NATS synced, and had a stream for each host.

| Headline | p50 | p99 | First second's p99 | Hosts' steal, % |
|---|---|---|---|---|
| Stewards | 17.4, 15.8, 14.8 | 88, 47, 35 | 412, 374, 488 | 5.2, 2.3, 1.8 |
| The released code | 33.5, 49.9, 30.8 | 72, 342, 49 | 220, 979, 234 | 2.9, 8.4, 1.0 |
| NATS | 17.6, 19.0, 16.3 | 50, 185, 41 | 43, 60, 39 | |
| Stewards, with a follower on each host, 12 s | 17.2, 15.8, 16.4 | 47, 33, 41 | 404, 356, 401 | 2.9, 1.9, 1.9 |
| The same, until the follower has the row | 23.9, 23.2, 23.1 | 53, 43, 52 | | |

Each follower had every 32nd column, and so only one stripe. In the first sitting every host followed every column by mistake. A leader then moved 640 MB/s, and the delay was 225 / 2,500.

| Longest wait on any host, at the headline load | Seeds 1 to 3 |
|---|---|
| A steward is killed | 275, 344, 321 |
| A leader gets SIGTERM | 281, 188, 206 |
| Stripe 0's leader is cut off from everybody, which stands for its machine's loss | 643, and 749 in the third sitting |
| 32 peers are killed and restarted; that leader is cut off about 7 s later | 150, 172, 241; 583, 559, 617 |

Only the killed peers were revoked. The simulator gives 70, 52 and 229 for the first three faults, and we did not trace the difference.

| One run each | Result |
|---|---|
| Blocking `append` from 32 threads a peer, with 160,000/s offered | 128,000/s |
| Large at 600,000/s on 4 stripes, after a warm-up of 6 s: with relays; without | 37 / 118; 43 / 121 |
| Large at 2 M/s on 8 stripes, with relays | 1.59 M/s, with a backlog. The disks wrote 290 to 380 MB/s |
| Large at 4 M/s on 12 stripes, with relays | 681,000/s, and 7 peers revoked |
| NATS with 64 senders, at 2 M/s; at 4 M/s | 17 / 36; 17 / 42.5 |
| 1,024 peers, 65,536 columns, 400,000/s, on 2 stripes with relays | They started in 58 s. Waits passed 13 s, and the audit had not ended 75 s after the load |

## The rooflines

**The headline.** A pass commits in 4.2 to 4.7 ms, and a sender hears of a parcel after 11.3. With a round trip of 2 ms, half a tick of 4 ms before the parcel and half before the poll, the least median is about 11. We have 15 to 17.
A leader's machine spends 2.4 of its 4 cores, and 1.3 of those on the tunnel. The p99 follows the steal. A blocking `append` waits as long, so 2,048 threads make 2,048 / 16 ms, or 128,000 a second.

**The large load** is bound by the disks, which took 250 to 380 MB/s. A row costs each of three mirrors 128 bytes of data and about 146 of log. At 4 M/s that is 274 MB/s for the average server, before any checkpoint rewrites a page and before the skew.

**1,024 peers** are bound by stripe 0's packets. Even with relays it took 49,000 a second where the other stripe took 29,000. The difference fits 6,800 heartbeats of three packets each, and they take more once answers are late enough to need acknowledgements of their own.
Their first rows also open several connections each, and rows wait about 9 s after that. The next steps are heartbeats that share the relay, and fewer connections for a peer.

## The last sitting

The fourth had no fix for checkpoints on a small disk, where the short log forced them back to back. Does the large load hold with it?

It did not, on commit 967ff7fc. These machines were worse: two servers lost 30 to 36% of their time to steal, and we did not place the leaders. Each load ran once with relays, and was stopped before its audit ended.

| Load | What happened |
|---|---|
| 2 M/s on 8 stripes, 15 s | One host's longest wait grew by a second each second, to 15 s. The disks wrote 30 to 250 MB/s, so they were no longer full. Mirrors took the lead 68 times, counting the start, and most servers spent 0.1 to 0.3 cores on handshakes |
| 1 M/s on 4 stripes, 18 s | Waits of 5 to 14 s. The machines of two leaders had that steal |

So overload still feeds itself: a leader that falls behind loses its lead, and 256 peers then connect and send everything again. We had no time to run the earlier code on these machines, so we cannot say whether the machines or the newer code made it worse.
