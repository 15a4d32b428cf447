# The headline load on separate machines

All runs are on virtual machines about 2 ms apart: 12 servers of 4 cores, and 27 to 32 hosts of 2. Their traffic goes through tunnels that use
the machines' own cores, at about 50 µs a packet, and a machine's host steals up to 17% of its time. Each figure in this file is one run of 6 to 10 s,
with 64 peers, three mirrors on disk and TLS. The last section has the figures that were published, and [stewards-on-machines.md](stewards-on-machines.md) the later ones.

## The problem

The first run held the rate and checked clean, with a p50 of 72 ms and a p99 of 333. The target is a p99 of 60. On the same machines:

| At Zipf 0.99 | p50, ms | p99, ms | Round trip, p50 / p99 |
|---|---|---|---|
| Valkey's XADD with no lock, 12 shards: 400,000 / 600,000 / 800,000 a second | 27 / 32 / 40 | 55 / 73 / 206 | |
| A prototype of mailboxes with no faults, checkpoints or TLS, and fixed holders: 4 stripes, 400,000/s | 22 | 34 | 4.7 / 7.6 |
| The same, 12 stripes: 400,000 / 1,400,000 a second | 27 / 28 | 41 / 50 | 5.6 / 9.2 |
| Ours, 4 stripes | 67-75 | 302-333 | 9-18 / 27-54 |
| Ours, 12 stripes | 72-86 | 290-489 | 13-22 / 36-83 |

An offered row takes about 4.5 round trips in both: half a wait for the sender's pass, the parcel, the holder's read of the heads, its read of the parcel,
the commit, and the sender's read of the verdict. So the whole gap was in the round trip, and in the first seconds.

## What we found

**A crowd of handshakes never ended.** With 4 stripes the peers did not even open the table. The machine's OpenSSL configuration put P-384 first, at
milliseconds a handshake, each peer dialled again every 200 ms and dropped its old calls, and the mirrors' own messages waited behind all that, so the
lead went round. The protocol now names X25519, the pause doubles, and handshakes have a thread of their own.

**Checkpoints doubled the round trip.** We first blamed the tunnels, but an echo took 3 to 5 ms under the same load, where a request spent 8 to 13 ms in the
leader. Then we blamed the log's sync, but `--memory` was as slow. The disk's counters showed 138 MB/s in up to 14,000 writes a second, for a log of 24 MB/s: every
second a checkpoint rewrote a page of each of 4,096 mailboxes. With checkpoints held off the round trip was 7.5 / 18 ms and the p50 38 ms. They are now rare and paced.

**Each peer learnt each route by a visit.** That is a task and five round trips or more, 262,144 times. A read of the record in the exchange's own pass
does the same in one. The first second's p50 fell from about 120 to 50 ms.

**Newcomers never served.** A peer that dashes into a free column has met nobody, so it commits and leaves, and it beats those who are watching by a round trip.
A tenth of the first visits waited 100 ms and then queued. Now a peer serves a column that has grown since it looked for the route. In the simulator, with round
trips of 6 ms, the first 0.8 s went from a p99 of 132 ms to 84, and the peers that queued from 2,450 to 329.

**A stall ended every hold.** A holder left after a time with no rows, and a sender gave up on a parcel after a time, so after a server's stall all peers visited all columns at once.
Both now count passes as well.

## What is left

**The round trip on the hottest stripe.** It is 7 to 8 ms where the others have 5, since that leader also takes every heartbeat. Its machine spends a core on tunnels and a
core on the server, mostly for packets. With 3, 4 and 6 stripes, on 10 servers and 16 hosts, runs of 10 s had a p99 of 100, 78 (warm servers) and 99 ms, of which the first half second is most.
A blocking `append` takes 4.5 round trips too, so 2,048 threads cannot make much more than 80,000 a second.

**A storm of repairs.** In a run of 60 s, 32 of the 64 peers were killed at the same moment and restarted, and the leader of stripe 0 was destroyed 7 s later. The waits had come back to 0.3 s, then rose to 7 s, and
were normal again 15 s after the failover. The marks show 1,223 fences of repairers, 566 repair lives given up, and 40 revocations of peers, so eight of healthy ones. Their
parcels then ended 4,496 holds. The fences came from watchers: while any death is unswept, a heartbeat that is 50 ms late costs its peer a repair life, and that starts another sweep, which we think makes more heartbeats late. A run of blocking appends with no faults also fenced 75 repairers.

We tried a patience of ten round trips in place of 50 ms (`bench/alternatives/patient-watchers.patch`). Each row is one run of 28 s on 3 stripes and 9 servers, with the same kills and a leader cut off.

| | Fences | Longest wait on one host before the failover | Longest wait | Sweep, p50 / longest | Peers revoked, for 31 or 32 kills |
|---|---|---|---|---|---|
| 50 ms | 1,444 | 5.0 s | 10.6 s | 3.8 / 11 s | 41 |
| Ten round trips | 92 | 1.9 s | 14.6 s | 12 / 14 s | 42 |

So the fences feed the storm, but something else holds the sweeps up, and we did not keep the change. A sweep's time here ends when the seat is marked as swept, which also waits for the holders' farewells.
How soon the dead peers' own columns were free was not measured apart.

**A failover with many columns to a holder.** With 12 peers, one stripe and 75,000 rows a second, cutting the leader off gave a longest wait of 1,015 ms. That was before looks were scaled by the round trip.

## Options not taken

| Option | Why not |
|---|---|
| Each peer holds columns of one stripe only, as in the prototype | Counted from the protocol, it saves 4 of 12 accesses a row. But a leader's time follows packets, and every peer still polls every stripe as a sender |
| Two passes in flight | It saves three quarters of a round trip and doubles the packets, of which a leader already takes 14,000 a second |
| The holder reads the start of every ring along with the heads | It saves a round trip, for 8 KB a pass: about 90 MB/s more from each leader |
| Polls that skip the leader's round to its mirrors | They would need packets of their own, and the promise that no read is stale would get an exception |
| A shorter stay, so that cold columns are visited | For blocking `append` in the simulator, stays of 128 / 32 / 16 / 8 round trips held 53,000 / 52,000 / 47,000 / 47,000 a second. Stale routes cost more than visits saved |

## The published figures of format 2

`scripts/machines`, on 32 virtual hosts of 2 cores and 12 servers of 4, about 2 ms apart: three mirrors on disk, TLS, fresh servers, no warm-up and under 2% steal.
Traffic goes through tunnels that use those cores. Valkey 9.1 has 12 shards with two replicas each, `WAITAOF 1 1`, and XADD with no lock, in runs of 10 s.
Only the first row has three runs.

| Load | Held | p50 / p99, ms | Valkey | Target | Verdict |
|---|---|---|---|---|---|
| `submit`, 4 stripes, 60 s | 399,000/s | 28-36 / 60.4, 61.9, 66.8 | 24 / 57 | p99 60 | **Missed** |
| The same, uniform | 399,000/s | 40 / 88 | 23 / 51 | p99 60 | **Missed** |
| 12 stripes, 15 s, 0.6 / 0.8 / 1.2 M/s | All of it | p99 123 / 159 / 208 | p99 76 at 0.6, 153 at 0.7 | 1.2 M/s, p99 100 | **Missed** |
| `append` from 32 threads a peer, 80,000/s offered | 70,000/s | A backlog | | 80,000/s | **Missed** |
| A leader's machine is destroyed (11 servers) | 398,000/s | Longest wait 586 | | 1 s, and no life ends | Met. [The audit](audit-results.md) saw 1,080 after another fault |
| 4 kills, 4 pauses and a leader's machine destroyed; 3 stripes on 9 servers, 60 s | 396,000/s | 47 / 292; longest 5.8 s | | Right answers, and the rate | Met: 23.9 M rows. But **sweeps took 0.4 s, and up to 2.1** |
| 32 peers are killed at once, and a leader's machine is destroyed 7 s later; 60 s | 379,000/s | 38 / 921; longest 12 s | | Right answers | 22.8 M rows were right. **Sweeps took up to 7.7 s** |
| Delete and create 4,096 domains (one stripe) | 2.4-2.8 s | | | 5 s | Met |

A run with 256 peers did not finish in 48 s.
