# How the rate grows through word servers

These are from the simulator, with the real client and mirrored servers, 2 ms apart and on disk. A simulated server has one core, and spends 2 us on a message and 2 ns on each byte, in or out.
That is about half of what a real stripe does on four cores: 290,000 rows a second, against 594,000 on loopback.

```console
fablock-bench --fabric sim --api submit --mirrors 3 --durable --round-trip-us 2000 --dead-after-ms 500 \
    --seconds 0.6 --peers P --servers S --rate R
```

Each row is one seed at Zipf 0.99, and none had a violation. A run is so short that its p99 is the cold start, in which no column has a holder yet, and its rate includes the time to drain.
The last two columns are for the busiest leader in its busiest 100 ms, from a counter that we added for these runs. A run of 1,024 peers takes 12 minutes and 20 GB.

| Peers | Stripes | Offered, k/s | Done, k/s | p50, ms | p99, ms | Busy | Messages in, k/s; MB/s in and out |
|---:|---:|---:|---:|---:|---:|---:|---|
| 64 | 1 | 200 | 187 | 25 | 97 | 79% | 27; 85, 248 |
| 64 | 1 | 400 | 290 | 166 | 408 | 99% | 23; 131, 320 |
| 64 | 4 | 400 | 366 | 24 | 91 | 54% | 42; 40, 135 |
| 64 | 4 | 1,200 | 1,091 | 31 | 124 | 96% | 20; 118, 320 |
| 64 | 4 | 2,400 | 1,442 | 198 | 583 | 100% | 14; 145, 338 |
| 64 | 16 | 1,200 | 1,122 | 24 | 94 | 54% | 43; 43, 131 |
| 64 | 16 | 2,400 | 2,255 | 25 | 102 | 83% | 17; 105, 272 |
| 64 | 16 | 4,800 | 3,224 | 30 | 383 | 100% | 13; 132, 350 |
| 256 | 4 | 400 | 355 | 31 | 141 | 100% | 140; 40, 162 |
| 256 | 4 | 1,200 | 551 | 279 | 627 | 100% | 46; 72, 359 |
| 256 | 16 | 400 | 356 | 26 | 105 | 83% | 49; 19, 293 |
| 256 | 16 | 1,200 | 1,067 | 28 | 121 | 97% | 128; 45, 162 |
| 256 | 16 | 2,400 | 2,144 | 37 | 212 | 100% | 106; 50, 229 |
| 1,024 | 16 | 400 | 23 | 129 | 4,219 | 100% | 101; 63, 221 |
| 1,024, on 256 columns for 0.3 s | 16 | 400 | 237 | 95 | 322 | 100% | 106; 65, 214 |

## What stops it

- **With 64 peers, a leader's bytes.** Every saturated leader sends 320 to 350 MB/s: a row is written twice, read once, and each write goes to two followers. The rate grows with the stripes
  until the one with the hottest column, which has 10.8% of all rows, is full. That is at about 3 M/s, and no further stripe would help.
- **With 256 peers, its messages too.** Each peer polls each stripe on which it has rows under way, whatever the load. At 400,000 a second a leader of 4 gets three times the messages that it got from 64 peers.
  Sixteen stripes still carry 2.1 M/s, since runs merge once answers slow down.
- **With 1,024 peers, polling alone.** Leaders are full at 25,000 rows a second each. On 4,096 columns the cold start ends in lock queues and repairs, and takes 10 s to drain. Stripe 0 is also asked for twice
  what it can send at its worst, in large reads. Every answer was right, but this size is too slow for use. It needs fewer polls for each row, for example through one sender for a host, which was not built.
