# Failover and hand-over

**The problem.** On separate machines the released version left rows waiting for 0.6 to 1.1 s when a leader's machine was destroyed, and for 12 s when 32 peers had died first. A review's simulation put the election at 177 ms at worst.
Stewards added a second takeover behind the first, and SIGTERM was no better than a kill. The targets were 400 ms for a lost machine, 250 for a steward and 100 for a planned stop, with aims of 200, 120 and 40.

All figures are from the simulator unless they say otherwise: the real servers, clients and stewards, 2 ms apart, with syncs of 0.5 ms and 8 senders of 1,000 rows a second. A row waits up to 9 ms with no fault. It charges nothing for TLS.
`tests/failover` has the scene.

## One failover, traced

| Milliseconds after the machine was destroyed | Before |
|---|---:|
| The clients call the other mirrors | 102 |
| A mirror serves | 161 |
| The first client has moved there | 164 |
| The old steward is revoked | 180 |
| The new one has won the seat and the office | 205 |
| It has done the redo, and has its first column | 229 |
| The last old row has its receipt | 271 |

Two guesses were wrong. The design had expected the clients' search to be the cost, and proposed idle connections to every follower. But their handshakes already overlap the election. And the watchers' grace of 250 ms costs nothing, since the steward beside the leader does not wait for it.
The cost was the office: about 25 round trips in a row. Being beside the leader does not help there, because each strict read waits for another mirror.

## The changes

Each row is on top of the last, and gives the range of the longest wait over three to five seeds.

| Change | Machine destroyed | Leader killed | Leader stopped | Lead taken back | Steward killed |
|---|---:|---:|---:|---:|---:|
| None | 266-271 | 132-150 | 132-150 | 86-101 | 111-113 |
| The hand-over, no stagger for the first follower, a new leader wakes every link, and unconfirmed welcomes | 239-245 | 103-106 | 65-69 | 62-66 | 96-105 |
| Five fewer round trips in a takeover, and a steward restarts with no pause | 228-229 | 83-88 | 52-53 | 53-54 | 69-71 |
| Every welcome is confirmed again. The senders' pacing had changed meanwhile | 213-221 | 83-90 | 54-56 | 53-61 | 79-83 |
| Two fewer round trips again | 205-214 | 78-82 | 52-54 | 52-53 | 72-79 |

By the trace, the stagger alone gained 15 ms, and the restart's pause was 20.

**A hand-over** has three steps with service in between. The leader names its successor, and links connect there while they go on working. Then the lead moves, which takes about 10 ms, and the old steward serves through the new leader.
The office follows 100 ms later. So the longest wait is the office's alone. A planned move costs each link one call, where a kill had cost more than three.

| Option | Verdict |
|---|---|
| Idle connections to both followers | Not built. They triple the connections and the handshakes of a start, to save what a notice saves |
| Shorter election timers | Not built. The review measured 88 ms, and six needless elections in 120 s |
| Send the volatile pages to the successor | Not built. Senders write them again in one trip |
| Welcome a pool with no round, if it was welcomed in this term before | Built, and taken out. It saved a restarted steward 10 ms. But the swarm's judge saw a deposed leader's welcome go back in 1 run of 75. `bench/alternatives/unconfirmed-welcomes.patch` has it |
| Followers move up behind the leader for every campaign | Built, and cut down to the first campaign. Two mirrors could have the same wait, and in one seed of the search they stayed in step for 20 s |

## On processes

These ran on loopback with TLS and a disk, with 8 peers and 30,000 rows a second, on 32 cores with a load average of about 100 from other work. With no fault the longest wait was 82 ms, so they are rough. SIGSTOP stood for a destroyed machine. Each figure is one run.

| Longest wait, ms | Machine destroyed | Leader stopped | Steward killed |
|---|---|---|---|
| Before | 443, 457 | 434, 802 | 248, 287 |
| With the changes above | 399, 408, 467, 551, 572 | 102, 104, 124, 142 | 172, 190, 235 |
| And a failover is not taken for an overload | 255, 287 | 56, 111 | Not run |

The second row was far worse than the simulator's. A trace showed a mirror serving at 145 ms and its steward at 230 to 250, so the rest was the senders'. They pace themselves by how late their packets are answered, and the packets that had waited for the election raised their pause from 4 ms to 55.
The simulator had hidden it, because each sample can only double that delay, and there it began at zero. With a leader that already answers 2 ms late, it gives 514 ms without the fix, and under 250 with it.
The average wait for verdicts had the same fault, and [the tick](tick.md) now counts one stall once.

One simulated run with 256 senders lost its leader's machine with a wait of 300 ms, 14 calls for each peer, and no peer revoked. Nothing here was run with 1,024.

## A spare steward, and a crowd's patience

[Traces on separate machines](not-landed/failover.md) gave a killed steward 313 ms, of which 91 went on starting a process and opening the region. Each follower already had a steward with the region open, but the leader had none in reserve.

| Option | Verdict |
|---|---|
| A follower's steward stands in | It is two round trips further away, and must be relieved again, so there would be two takeovers |
| A steward opens only its own stripe | It still needs the layout from stripe 0, in about ten round trips |
| A spare beside every mirror | It would add 36 idle processes to twelve stripes, each with its trunks |
| **A spare beside each leader, a second after it begins to lead** | Chosen, for regions of several stripes. With one, all of the opening goes through the server's own door |

A destroyed machine could not have met its 500 ms among 256 peers. The mirrors waited for 440 ms of silence, and the clients for 400, because a false alarm cost a thousand handshakes. With trunks that stay open to the followers it costs none.
So a crowd adds half as much patience, and those times are 240 and 250 ms. The price is that a leader which stands still once for 240 ms is replaced. An overloaded one still gets a second more.

**The clients' half was taken back.** A cut of 300 ms then made 256 peers call 71 times, where `Crowd.SparesItsLeaderAndStillReclaimsInTime` allows 15. Without a secret there are no trunks, so those calls are new connections. Clients wait 400 ms again, and the figures below are from before that.

In the simulator, 256 senders of 42 rows a second for 32 columns then had these longest waits, with one seed: 384 ms for a destroyed machine, 72 for a leader that is stopped, and 96 for a killed steward. With no fault it was 48.
That charges nothing for work, and has no spare. **Neither change has been timed on machines,** and nothing was done for a leader that is stopped on purpose.

Real processes on a crowded machine gave the waits below, with 64 peers, 100,000 rows a second and one stripe, so with no spare. With no fault the longest wait was 63 to 108 ms, at 150,000 rows a second.

| Fault | Longest wait, ms |
|---|---|
| The steward is killed | 168, 289 |
| The leader gets SIGTERM | 176, 271 |
| The leader gets SIGSTOP | 542, 1,898, 1,982, 2,419 |

Two of the last were traced. A mirror led after 155 ms in the first, and after 1,188 in the third, which is the second of [leeway](overload.md) that any mirror gets for all once it keeps stalling.
So a slow follower can delay the replacement of a healthy leader that is lost. Only the leader's own stalls should, but that was not tried: on one starved machine it may bring back needless elections.

## What is left

These figures charge nothing for a handshake. [In a crowd](hand-overs-in-a-crowd.md) those are most of the cost.

- The aims for a lost machine and a planned stop are missed. The election takes 145 ms of the first. The second is a chain of about 15 round trips, and then one more turn for the runs that a new term bounces.
- A steward that is paused, and not dead, costs about 270 ms. A sender revokes it after 110, gives a successor 30, and then takes the office from twice as far away.
