# A reclaim that costs what the dead held

## The problem

Three costs grew too fast. Each death had its own pass over the whole table, each repair read every seat's slot, and each ring of the roster bell made every peer read every seat, which is 140 MB among 1,024.
In the simulator, with 1,024 peers and 65,536 domains behind one server, 32 peers died, and not one repair had begun 5 s later. With 256 peers of which half died, 121 of the dead still held domains then.

All figures here are from `fablock-reclaim-times`, one seed each unless two are given. They are the longest time from a revocation until all that its life held is free. A server keeps its words in memory, 2 ms away on a link of 1 Gbit/s.
The simulator gives each thread a core, and charges a server for bytes and packets only. Nothing here was measured at this scale on real processes, or through mirrors.

## Options

| Option | Verdict |
|---|---|
| A quick repair of an owned record: one flag for a slice of domains, and only the owner's slot. A design had model-checked it | Not built. An idle acquire leaves the record free, so many holds still need every slot. It also needs a second kind of flag, and a new argument for the bypass bound |
| An exact map of each seat's domains | Not built. Scattered domains touch every line of every seat's map, which is 10 MB (calculated) |
| **A Bloom filter for each seat and stripe, which serves both the pass and the repair** | Chosen. To find a domain missing is the same as to read an idle slot at that moment, so the lock's steps and its model stay as they are. That invariant (I10) is not in the model. The checker tests it at every grant, announcement and release |
| Keep it in the spare words of the seat's swept line | They were not spare |

## What each part gains

With 1,024 peers and 8,192 domains through a server, half the peers die, and each held four domains. A footprint had one line then.

| | ms |
|---|---:|
| Everything | 96, 111 |
| Without taking turns to read the news | 477 |
| Without one sweeper for a crowd | 3,403 |
| Without footprints | Over 3,990 |
| The same, and without bounding a survey's batch, so that the word client drops what it has read | No repair in 4,013 |

A reading of the seats also asks for two words of each and not two lines, 28 bytes in place of 140. That was not measured alone.

## One line or four

| Peers, domains, deaths | Each peer holds | Where | One line | Four lines |
|---|---|---|---:|---:|
| 1,024, 65,536, 32 | 4 | Memory | 15 | |
| 1,024, 65,536, 512 | 4 | Memory | 30 | 28 |
| 1,024, 65,536, 32 | 4 | A server | 63 | |
| 1,024, 65,536, 512 | 4, and locks 10 others a second | A server | 115, 131 | 129, 168 |
| 1,024, 16,384, 512 | 15 | A server | **308** | **338** |
| 256, 16,384, 128 | 63 | A server | **1,019** | **402** |

Four lines cost a large crowd time, since all of them are 256 KB, and each slice of a stripe reads them for itself. The fourth row took 227 ms until a batch's size was estimated from 128 seats in place of all. The other rows are from before that. We kept four, because with one a few dozen held domains already bring back most of the old cost.
The bold figures miss the 250 ms: one link does not free 8,000 domains in that time.

## What we got wrong

- With 64 peers, of which eight held 320 domains each, the time ranged from 185 to 311 ms over eight seeds. We blamed full footprints, and four lines gave 124 to 353. The cause was the rule that reads footprints only where they save more than a round trip.
  A full link lengthened the measured round trip, and so turned them off. With that capped at 5 ms, ten seeds gave 118 to 173.
- On memory a domain first entered the footprint when it was opened, so that no lock would pay. But a program that opens every domain then has a full one. Now only the first 16 do.

## What is left

- While a crowd's sweeper is at work, one more joins it every 60 ms and repeats its pass. It has no way to show that it is getting on.
- The slices of one stripe could share one reading of the footprints.
- On memory a footprint never shrinks, so a peer that has visited thousands of columns costs what it did. The survivors share that work. With 512 deaths their accesses added up to about 5 s, so real cores will matter.
