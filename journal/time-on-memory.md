# Where the time goes on memory

These runs had 32 EPYC cores to themselves, and took 1.5 s after a warm-up of 1. Rates are thousands a second, with the p99 in ms in brackets. A lone figure is one run. No run had a violation.
*Release* is bdf3a155. Its runs took turns with the others in rounds of a minute or two, not run by run.

## Steal

[Stage 1](waiting-on-memory.md#the-final-code-beside-the-release) seemed worse than the release under steal, and we suspected the jam word and the far sleepers. This is `lock --steal 5`, with one thing changed.

| Change | Runs |
|---|---|
| Release | 340 (929), 367 (627), 318 (1,090), 384 (471), 293 (1,390) |
| Stage 1 | 330 (1,050), 396 (213), 323 (1,130), 311 (1,310), 365 (612) |
| No jam word | 317 (1,120), 342 (736) |
| One use makes a habit, however slowly it came | 301 (1,340), 397 (190) |
| Everybody stays away from a jam; those who do so sleep | 285 (1,520), 320 (1,210); 218 (1,740), 300 (1,210) |
| No far sleepers | 358 (388), 391 (150) |
| **A core never counts as crowded** | 369 (362), 399 (41) |
| Crowded takes 4 slow yields in 16, not 2 | 327 (600), 353 (477), 362 (381) |
| It takes 8, or 3 in a row, and 2 to stay so. Far waiters sleep only then, or among over 64 peers | 353 (463), 399 (47), 397 (42) |
| **The same with 4 to stay so, as built** | 388 (175), 398 (54), 398 (40) |
| No `stat` of the path, only as a probe | 398 (28), 399 (13) |

The jam word helps, so that guess was wrong. The fault was that a stolen core makes a yield slow, just as a busy program does. Two such yields made a peer nap for a second, and the hot lock cannot afford that.
With `--steal 1`, stage 1 was no worse than the release in these runs. With 2 to stay, `lock` had 10 and 3.1 there against the release's 7.4, 12 and 25, and `append` 2.2 against 2.2 and 11. With `--steal 5`, `append` had 392 (165) against 362 (541 and 638).

Beside 32 busy programs `lock` as built has 395 to 397 (19, 12, 21), where stage 1 had 393 (13, 26). One run of `append` there, with 2 to stay, had 397 (30).

**The Must of 30 ms with `--steal 5` is missed.** The probe shows what stands in the way: [the `stat`](watching-the-path.md) before each grant and receipt lies inside the hold.

Forty peers to a core now commit more than the release: 51 (2,080), with one peer revoked, against 28 (3,440), of 80. Their median is still worse, at 600 ms against 41.
200 peers on one column and 8 cores have a p99 of 44 ms with `submit`, and 0.3 with `lock`.

## Rates of `submit`

| Offered | With jobs | With [light rows](light-rows.md) | And rounds of 1 ms, not 0.5, as built |
|---|---|---|---|
| 4 M/s | | 3,989 (11.3) | 3,990 (8.7) |
| 6 M/s | | | 5,984 (11) |
| 8 M/s | 5,822 (810) | 6,534 (887) | **7,971 (131), 7,972 (308), 7,343 (703)** |
| 8 M/s on `direct` | | | 7,986 (3.6) |
| 16 M/s on `direct` | 8,125 (1,720) | 11,222 (883) | **10,179 (904)** |
| The large load at 400,000 | | | 399 (5.8) |
| The large load at 4 M/s | | | **1,677 (5,370), with 14 revoked** |

Figures in bold miss their Musts. The last had rounds of 8 ms, where the code has 4, and the run at 16 M/s asked for stewards after 20 ms of a flood. That did not help at 8 M/s either, and nor did rounds of 2 ms: 6,869 (677) and 7,712 (398).

## The table

Each column is one second of `perf` over all cores, in percent. Only the 26 to 34 largest functions were read, so the rows below the threads do not add up.

| | Headline `lock` | `submit`, 8 M/s | Large, 4 M/s, collapsed |
|---|---|---|---|
| Callers' threads | 96 | 70 | 61 |
| Stewards | 0 | 20 | 4 |
| Tasks; sweepers | 0 | 6; 0 | 10; 20 |
| *Within those:* the kernel in all | 63 | 22 | 62 |
| Yields and switches of threads | 53 | 13 | 2 |
| Clearing fresh pages | | | 33 |
| The fabric's latency | 8 | 2 | 3 |
| The shim's cache, write gate and page checks | 4 | 17 | 4 |
| The queue and the sender | | 15 | 5 |
| Reading the clock | 3 | 4 | 2 |
| Processor time for a row | | 4.0 µs | |
| The least, [by the accesses' prices](stewards-on-memory.md#the-roofline) | 6.6 µs a call | About 1.3 µs | |

At the headline load the cores mostly wait, so its tail comes from who is off a core, not from work. At 8 M/s no core is idle, and the cost is spread thin: the shim takes more than the sender, and yields nearly as much.
The large load spends a third of its time on fresh pages. We did not trace whether they are the backlog's or the columns'. Revocations then add the sweepers' fifth.

## The large load again

Six more runs tried the ideas below with throwaway switches. The box lost 140 to 700 s of its cores to its host in the first five, and 7 s in the sixth, **so they cannot be compared, and nothing was built.**

| Large load | Committed, thousands a second (p99) | Revoked |
|---|---|---|
| 4 M/s, stewards from the first row | 98 (24,092) | 130 |
| The same, with rounds of 12 ms and not 4 | 666 (14,898) | 37 |
| Only the longer rounds | 713 (14,261) | 45 |
| 4 M/s on the quiet box, with both, and the heap in huge pages | **3,976 (150).** After the start, no wait passed 97 ms | 0 |
| 400,000/s there, stewards from the first row | 399 (6.2) | 0 |

So the rate is within reach on a quiet machine, and the three changes should be tried one at a time. Once peers are revoked, the sweepers take 40 to 49% of all cores, which keeps the collapse going.

## What comes next

- Find whose pages those are. A sender that refused rows sooner would bound the first kind.
- A hurried caller polls by yielding, even when no core is idle. Try sleeping there.
- The large load starts with 80 ms of visits on 65,536 columns. A crowd on memory could start with stewards.
