# A benchmark that can judge 20 M rows a second and 65,536 columns

**The problem.** The new targets go up to 20 M rows a second. A review put the benchmark's own code at 0.65 µs a row. It audited on two cores at most, and truncated columns during the load once a run passed 512 MiB, which at that rate is 0.2 s.
A run with 256 peers and 65,536 columns took 25 s to set up on memory, and never ended through servers. Nothing said whose time that was.

Figures are from a 32-core virtual machine that ran nothing else, unless they are marked *busy*. On a busy machine the small changes were lost in the noise (0.24 to 0.41 µs a row for every variant).

## Showing the ceiling

`--lock none` cannot show it, since a submitted row still passes through the library's queue. A sink that drops rows would leave nothing to check. So `--lock atomic` puts them in coherent memory with a fetch-and-add,
and the usual accounts and audit check every one. Its own cache misses count against the benchmark.

| 64 peers, seeds 1-3 | Committed, M/s | p99, ms | Audit afterwards |
|---|---|---|---|
| 20 M/s offered | 20 | 0.77, 0.66, 0.10 | 80 M rows in 0.7-0.9 s |
| 60 M/s | 37, 40, 43 | A backlog | 240 M rows in 2.2-2.4 s |
| 60 M/s, uniform, for 1 s | 44, 44, 43 | A backlog | |
| 250 M/s, for 1 s | 55, 56, 57 | A backlog | |

**It cannot judge a rate of 60 M/s.** I guessed that the busiest column's tail was the limit, but the uniform load was no faster. A row costs 0.22 µs with one peer and 0.5 with 64, and that gap was not profiled.
From the library's columns the audit is slower, since it reads through the fabric. After the load that costs only time. A run too long for memory needs the audit to keep up, on up to 8 cores, and that is untested at these rates.

## What each change gained

A profile of one peer had the sink at 16% of the samples, drawing arrivals at 17% (most of it one stalled copy of a request, behind a logarithm and a mispredicted search), and the clock at 7%.
Each of the first three was then taken out by itself, in five alternating runs. With all of them a row took 0.223-0.244 µs, with a median of 0.225.

| Change | Without it | With it |
|---|---|---|
| Look for receipts at most every 2 µs while behind, with one reading of the clock | 0.251 (0.245-0.342) | 0.225 |
| Draw 32 arrivals at a time, with a finer guide to the popularity | 0.244 (0.241-0.276) | 0.225 |
| Make a row in whole words | 0.241 (0.231-0.332) | 0.225 |
| Columns hold the whole run if the machine has room | Truncations, and two cores for the audit | Neither |
| The last audit uses every core, and closes each column as it goes: 10 M rows (*busy*) | 0.57, 0.58 s | 0.12, 0.13 s |
| 128 threads lock each column once after the run: 4,096 columns, mirrors on disk | 9.3-11 s | 0.62-0.77 s |
| Peers start their page faults at different places, in larger steps: 16 peers (*busy*) | 0.95, 0.99 s | 0.68, 0.79 s |

The loads and the rows' bytes are the same for each seed as before. These two failed, and were dropped:

- **Hashing the names of the library's marks,** in place of a linear search: 4.27-4.43 µs a row against 4.18-4.32.
- **Mapping pages by faults for reading,** which map their neighbours too: 11 s against 3.6-4.6, for 64 peers and 2.5 GB. It is one more call before the write in `RealHost::populate`.

## Whose time the set-up is

`untimed_s` now says. For 256 peers and 65,536 columns at the large loads:

| Seconds | On memory | Through 4 stripes of mirrors | Whose |
|---|---|---|---|
| Plan the load, and format | 0.08 | | The benchmark's |
| Create the columns | 15 | 10 | The library's. It writes a line for each seat of each domain, for which the shim charges 10 s |
| Join, and open the columns | 2.2-2.4 | 24 | The library's |
| Map the pages | 5.3-6.0 | 0 | The benchmark asks for them. Otherwise the load would take these faults |
| Lock each column afterwards | 1.3 | At the old pace, about 150 | The benchmark's |
| Audit | 1.0 | | The benchmark's |

So on memory the set-up is still about 25 s, and two thirds of it is the library's. Through servers, the last visit alone would have outlasted any limit of 60 s.

## The kit for separate machines

It held a region with the columns made, and a domain's lines do not compress: 1,099 MB, and 108 s to pack (*busy*). Now it holds an empty region of 2.2 MB, packed in 0.7 s, and host 0 makes the columns through the servers.
Their sizes are rounded up to powers of two, so that they are made in a few batches. Making them on each server's machine was no option, since mirrors must start from the same bytes.
The hosts also exchange their accounts as bytes, where they had used a JSON array for each. That gain was not measured.

On loopback (*busy*, 4 stripes of mirrors), four hosts with 8 peers and 65,536 columns ran from start to end in 37 s, with every row verified. With 256 peers on 12 shared cores, host 0 made the columns
in 47 s, but the run then failed because the servers of stripe 0 stopped answering. **So a whole run of that size has not yet passed,** by this script or without it.

## Smaller decisions

- **Syncs are timed by the linker's `--wrap`,** so the same benchmark can time a library that has no such metric. A probe with its own file would have added load, and timed another file. A test fails if no sync is seen.
- **A lone server has a process of its own,** since it shared the checker's, and their time could not be told apart.
- **A truncation in a trace drops only audited rows,** so that every row is still checked. The audit reads the column 3 ms before.
- **`--direct` did not exist.** That back end kills a peer to revoke it, which the benchmark took for a crash of its own. It now counts such a peer and starts it again.
- **NATS's first long run reported 63 violations.** The reader stopped when the server said that nothing was pending. It now reads on to the last acknowledged message, and ten later runs at the headline load found none.
  The likely cause is a replica that was behind, but I did not confirm it.
- In 2 of 50 runs of its test, on a busy machine, a new NATS cluster answered "no suitable peers for placement" for two minutes. The servers' logs were lost, and the cause is not known.
