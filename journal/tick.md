# The sender's tick

## The problem

A prototype showed that packets, and not rows, fill a leader. With a link for each peer, its best fixed tick was about 4 ms for 64 peers, 16 ms for 256 and 32 ms for 1,024. No one setting suits all three,
and an idle row should wait for none.

## The rule

A link with no undecided parcel sends at once. Any other waits for a tick, which is a share of the time that a parcel has lately taken from its departure to its receipts. That time covers the network, the server's queue, the steward and the disk.
So it rises whichever of them falls behind, and the sender needs no count of its fellows. A link with no new rows only polls, first at seven eighths of the time at which a seal is usually found.

## What was tried

The simulator, with 16 peers, 1,024 columns, 100,000 rows a second, two stripes of three mirrors 2 ms apart, and the stewards among the senders. Each figure is one run of half a second, after as long a warm-up.
Packets are those of all senders, in the whole second.

| Tick | p50, p99 in ms | Packets |
|---|---|---|
| Mailboxes between pairs, for comparison | 20.7, 29.9 | |
| The whole wait | 59.8, 83.9 | 1,390 |
| A half | 17.2, 22.2 | 4,046 |
| A quarter | 10.6, 13.6 | 11,109 |
| An eighth | 10.0, 11.4 | 27,132 |
| A quarter, rising towards a half (chosen) | 10.8, 13.8 | |

The first guess was a half, on the reasoning that a tick adds half its length to the wait. That missed a feedback. Under load a poll travels only with the next parcel, so the measured wait is a whole number of ticks and a round trip.
With a half, a wait of two ticks always asks for a longer tick, until one tick covers the whole commit. A quarter gets nearly all that an eighth does, for two fifths of the packets.

The simulator charges a server nothing for a packet, so it cannot show the other side. When a leader is full, the tick must grow until the packets fit, and a quarter would then make the wait four ticks. So beyond a wait of 12 ms the share rises towards a half.
That part is reasoned, and has not been measured.

In a stall the pause grows with the age of the oldest parcel, up to 8 ms. At first only polls did that. On loopback, four senders with no steward to answer them then kept a server's core busy.

## On real processes

The simulator's choice was wrong for a crowd. These are the headline's 64 peers and four durable stripes, on a 32-core virtual machine that ran nothing else. Each setting had two runs of 4 s, after 2 s of warm-up.

| One change | p50, ms | p99, ms | Processor time for a row in the peers; in all, µs |
|---|---|---|---|
| None | 15, 15 | 41, 47 | 35; 60 |
| The steward looks every 1 ms, not 0.25; every 2 | 13, 14; 13, 14 | 46, 50; 39, 42 | 35; 58 |
| One pass in flight, not 16; two | 14, 13; 14, 13 | 42, 54; 47, 48 | 35; 59 |
| A fixed tick of 3 ms | 14, 16 | 51, 60 | 35; 59 |
| **A fixed tick of 6 ms** | **10, 10** | **19, 18** | 30; 58 |
| The files in memory (one run) | 8 | 14 | 42; 69 |

So pipelining the passes gains nothing on one machine, and a longer tick shortens the wait. The run keeps about 24 cores busy, much of it in sleeps and wake-ups, so we take the tail for waits for a core. That was not shown.

A busy link's parcels are therefore at least 94 µs apart for each live peer. That counts idle peers too, so it stops at 8 ms. An idle link and a poll do not wait for it.

## Not tried

The round trip of the sender's own packets says nothing of the steward or the disk.
