# Sources: committing an offset with its rows

## The problem

A worker that copies an upstream log must remember how far it has got. A review of the last release built such a worker in three ways, on four shared cores:

| The worker | What happened |
|---|---|
| Saves its offset after each flush | 3,700 rows were doubled in 60 kills |
| Searches the column for its own last row | 1,242 were doubled in 38 kills, because a dead worker's offered rows landed after its successor had looked |
| Holds a lock for each source | It was right, but the median commit went from 52 ms to 4.1 s, and dropping old rows erased a quiet source's offset |

When a column was full for a moment, rows also landed behind refused ones: 60,469 of 100,000 were stored, with 12 holes.

## Where the offset lives

| Option | Verdict |
|---|---|
| In the steward's journal | The design's review ruled it out. A caller that holds the lock commits by the record alone, and could die before it stored the offset |
| As an intent in the source's slot, written before each commit and settled like a token | Not built. It adds a write to every commit, and a restore that loses rows could not take the offset back |
| In the row | Chosen. The row's commit is the offset's on every path, and whatever rows are left say what the offset is |

The stamp is simply the row's last 16 bytes, added when the job is made, and one bit of the frame says so. So nothing that counts lines, packs parcels or checks room knows of sources.
A row of 64 bytes takes 128 in its column with or without it.

## Who checks what

The first design, which `spec/office.pml` modelled, had whoever commits a row check both its opening and its previous offset. Each new holder would roll the offsets forward from a checkpoint.
That was not built. On memory a column changes hands every few rows, so each peer would read every row that the others had written since its last visit: with 64 peers, each row 63 times. A steward would have to scan thousands of columns before its first pass.

But all the rows of one opening pass through one peer's queue. Every path already commits that peer's rows in order and stops at the first that it cannot commit, and every refusal is made in that queue, since a steward only bounces.
So the peer checks the previous offset, from memory. Others check only the opening, which is one word that cannot change during their hold. `spec/source.pml` models this: 7.2 million states with three openings, and each of its eight steps is needed.

Only opening a source and dropping rows need the offsets. Both read backwards and stop at each source's last stamp, so the usual restart reads one window of 4 KiB.
An opening reads with no lock. The price is that a source which has long been quiet makes them read far. A checkpoint at each opening would bound that for repeated openings only, and was left out.
In 256 MiB of 64-byte rows on the shim, with no waits, a busy source opened in 0.1 ms of processor time and one whose only row was the first in 335 ms. Verifying only the headers on the way made that 300 ms, which did not pay for its code.

## A call that fails

"After a refused row, refuse all later ones" cannot be taken literally. Python tries each call with no time first, and repeats one that a signal interrupted, so every busy column would have closed its sources.
A call that took nothing may therefore be made again with the same offset, and only a higher one closes the source. A bad argument counts too, since a program that logs the error and goes on would otherwise leave a hole.

## Datasets

Packing takes rows out of their frames, so the offsets go to the sources' records first. That alone was the first plan, and it is wrong after a restore: the record would keep the offset of a block that was lost.
So the last block of each packing also keeps each source's last stamp, at 24 bytes a source, and a restore works the offsets out from the blocks that are left.
A bit in the block's header says that the stamps are there. Without it, damaged stamps would look like none, and a restore that lost no row would take an offset back.

## What it costs

In the simulator, which charges for accesses and not for code, with `fablock-bench --api submit` and then `--sources`. These loads are past what the peers can commit, but for the fourth:

| Load | Plain | With sources | Cost |
|---|---|---|---|
| 16 peers, 256 columns, on memory | 28.07 M/s | 27.88 M/s | 1% |
| 8 peers, 1,024 columns | 15.75 M/s | 15.41 M/s | 2% |
| 16 peers, one column | 8.17 M/s | 7.51 M/s | 8% |
| A lone row's commit, median | 6.08 µs | 6.72 µs | One read |
| 8 peers, 64 columns, a steward 2 ms away | 650 k/s | 658 k/s | None |

A visit reads one more line, unless this peer had the last grant too. A steward reads a column's openings once in each hold.

On a quiet machine of 32 cores, each peer had a source in every column. These are three alternating runs of 1 to 3 s, with under 0.5% steal and no wrong answer:

| Load | Plain | With sources | Cost, by the medians |
|---|---|---|---|
| Four stripes of durable mirrors, 16 peers, 1,024 columns, overloaded (M rows/s) | 2.32, 2.54, 2.51 | 2.58, 2.55, 2.37 | None, and 6% in the worst pair |
| The same with 64 peers and 256 columns at 400 k/s (p99, ms) | 12.5, 14.0, 13.6 | 16.5, 13.7, 13.4 | None. Stewards committed every row |
| `direct`, 16 peers, 4,096 columns, overloaded (M rows/s) | 6.28, 6.13, 6.36 | 6.09, 6.15, 6.30 | 2% |
| The shim, 64 peers, 4,096 columns, overloaded (M rows/s) | 5.20, 4.76, 5.06 | 4.67, 4.49, 4.53 | **10.4%, which misses the target of 10%** |

Those runs came before stewards took over on memory, so the last two are of visits. With stewards there, the shim was timed only on a crowded machine, with 8 peers:
3.16, 3.20 and 2.85 µs of processor for each plain row, and 3.26, 3.23 and 3.42 with sources. In a profile the sources' own functions took 3%, most of it where a submit first touches its source.

A job kept 72 bytes inside itself, so a stamped row of 64 allocated, and the allocator took about 6% of a profile. It now keeps 88, as it did in the table's runs.

## How it is tested

The mix `sources` adds them to the swarms of stewards, offers, mailboxes, growth and datasets. Peers share a few names and go on past their failures. 500 runs with 14,790 faults found no fault in the library.
They tripped two rules of the harness: the count of grants that pass a visitor does not allow for rows that are decided with no visit, and an opening that runs out of time in its unlock gives `unavailable`, as other changes do.
Each of 17 named removals is caught.

A test as a user then found two holes, both after errors that the caller had seen. A source remembered only the lowest offset whose call had failed, so after two failures the second could be skipped. It now keeps them all.
And pybind11 refused an argument of the wrong type before the source had heard of the call, so the next offset was taken. The binding now converts those arguments itself.

Another found that a restore dropped a dataset's sources in silence, if its head line came from before the first of them. The test of mixed pages had missed that, since both of its copies had sources.
A restore now goes by the annex's label too, and names the loss if it finds stamps and no annex.

The example pipeline ran 50 times in each language, with 100,000 sales and five kills a run, the leading mirror's among them. Every total was exact, and no stage failed by itself.
