# A link that a host's peers share

The relay has since been rebuilt on [trunks](trunks.md), which share TLS too.

## The problem

On [separate machines](stewards-on-machines.md) a packet costs a leader 52 µs, and it is full at about 88,000 a second. Each peer had its own link to each stripe. With 1,024 peers the leader was full even at a tick of 48 ms.

## Options

| Option | Verdict |
|---|---|
| A longer tick | A row waits for one tick to leave and for another to be polled. So a p99 of 100 ms allows about 40 ms, which is 51,000 packets a second before heartbeats |
| The server delays a poll's reads by a set time | By reasoning it saves a quarter of the wait and no packets. It was not built |
| A relay that speaks the word protocol for many seats on one attachment | It would need the secret, and new rules for revoking one seat of several. It was not built |
| One of the peers is the relay | It needs no set-up, but any program's pause or exit would stall its neighbours |
| A process that carries whole connections, and knows nothing of their bytes | Chosen. TLS, attachments, revocation and resending stay as they were, so losing the relay is a broken connection. The server still decrypts and answers each request by itself |

Only a sender's link for relaxed runs uses it. So no lock pays for its gathering, and a paused relay cannot make a peer look dead. Each lane has its own credit, or one paused peer would stop its host.

## What it gains

Each figure is one run on 32 hosts of 2 cores and servers of 4. Times are in ms.

| | Without | With |
|---|---|---|
| 256 peers, 65,536 columns, 600,000/s, 4 stripes: p50 / p99 | 43 / 121 | 37 / 118 |
| Packets a second at stripe 0's leader; at the others | 31,000; 31,000-33,000 | 31,000; 24,000-26,000 |
| 1,024 peers, 4,096 columns, 100,000/s, 2 stripes: packets at stripe 0's leader; at the other | 96,000; 63,000 | 49,000; 29,000 |
| Each second's longest wait, from the 11th second until the fault | 750-1,420 | 260-520 |
| The longest wait after stripe 0's leader is cut off | 15,500 among the timed rows | 2,700 |
| Healthy peers revoked | 9 | 0 |

The relay took 0.06 to 0.08 of a host's core. With 256 peers it gains little, because senders without one lengthen their ticks until the packets fit. We had expected it to bring 1,024 peers within a p99 of 100 ms, and it did not: their median was 120.
The leaders were about as busy with it as without, at 2.7 to 3 cores.

The rules for gathering [were changed later](server-fixed-costs.md#packets).

## Not done

- The time for gathering was reasoned and not swept. A sender takes that time for a sign of overload, and may lengthen its tick.
- Heartbeats do not share it, and they are now about two fifths of stripe 0's packets.
- The simulator has no relay, since it lies below the sockets that the simulator replaces. Its broken and silent connections stand for a relay's faults.
- A peer that has fallen back does not return to a new relay until its connection ends.
