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

A busy link's parcels were therefore set at least 94 µs apart for each live peer, up to 8 ms.

## A crowd, and overload

With 256 peers nothing finished. A profile of a collapsed run, and the counts of its marks, showed five ways in which slowness made work.

| Feedback | Now |
|---|---|
| Every sender that waited 10 ms watched the office, with three requests each 10 ms | A poll reads the steward's heartbeat too. Only if that stops do about 8 senders look, and their number doubles every 25 ms |
| Each poll read the verdicts of all 16 undecided parcels, up to 512 KiB, four polls at a time | It reads 8 KiB ahead, unless the last poll found something |
| A resend made the steward fetch the sender's whole ring again | Only if it has none of that sender's parcels waiting |
| Polls and idle links ignored the crowd's share, which stopped at 8 ms | Every packet counts against it. A quiet link saves up three |
| A server accepted one connection in each turn of its loop | 32 |

The share now goes by the senders that the steward has heard from in the last 60 ms, which it publishes. It grows as their number to the power of 0.75, which goes through the prototype's best ticks: 4 ms for 64, 11 for 256 and 32 for 1,024.
On top of that, a link's period is at least four times the usual excess of its round trip over the shortest. A relaxed packet waits for no disk and no steward, so that excess shows a shortage of cores or bandwidth.

A peer's links also send together when their ticks are near. Counting system calls had shown 3 settings of the timer and 2.5 waits for each packet.

| Headline through mirrors, single runs of 3 or 4 s | Steal, % | p50, p99 in ms |
|---|---|---|
| Files in memory, beside other work: before; its senders' wake-ups were 122,000 a second | 0 | 10.5, 21 |
| With the share, the heartbeat in polls and links that send together; 98,000 wake-ups for half as many packets again | 0 | 7.2, 17 |
| On a disk, with nothing else running: without backing off; with it | 0.1; 0.5 | 8.6, 15.5; 8.7, 13.8 |
| The same on a host that was short of cores: without; at twice the excess; at four times | 28; 29; 23 | 47, 303; 48, 112; 33, 62 |

A slower tick in the steward, of 1 ms, could not be told apart from the host's steal, and was left alone.

Two more causes kept large loads from starting. The steward went through every run of every waiting parcel at each step, which kept four stewards at three cores in all while 16,384 columns a stripe were being taken. It now looks at one run of each.
And a sender always took the office first, was put out by the steward beside the leader, and was often followed by a second sender. Each takeover took up to 0.7 s on crowded cores. A server's welcome now says that it has a steward, and senders then only nominate themselves, which calls it.

We first blamed TLS handshakes for that slow start. The profile had none of them near its top.

## Other traffic

The simulator, with 16 peers, 1,024 columns, 50,000 rows a second, two stripes of three mirrors 2 ms apart, and the stewards among the senders. One run of 1.5 s each.

| Trace | p50, p99, longest in ms |
|---|---|
| A hot set that moves | 11.7, 17, 31 |
| One row in 1,000 of 8 to 60 KB | 11.7, 17, 34 |
| One peer sends half of the rows, with the first, fixed, bound on reading ahead | 11.8, 31, 51 |
| 200 ms of rows at once | 12.0, 30, 34 |
| 10 locks a second on busy columns; those calls | 11.8, 76, 165; 52, 60 |
| 20 truncations a second; those calls | 11.8, 151, 255; 50, 102 |

So taking a busy column from its steward is the weak case. The column stands still for about 100 ms, since asking, letting go, the repair and the taking back are each several replicated round trips.
