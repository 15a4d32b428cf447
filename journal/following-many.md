# Following many columns

## The problem

A follower [read every record at every look](following.md). Three trials of release 0.5.0 found what that costs.

| Trial | What happened | Cause |
|---|---|---|
| Eight followers of one busy column and 4,095 idle ones | Appends became four times slower | The busy column set the pace at which all records were read |
| A backlog of 10 KB rows in 2,048 columns | Hundreds of times slower than in 16 | An equal share of 16 MiB was less than a row, so every fetch was thrown away, and rows were then read one at a time |
| 50,000 rows a second in 512 datasets | A row was seen after about a second | Each dataset took a snapshot of its own, in several round trips |

The mixed load asks for more. Eight followers read 3 M rows a second from 65,536 columns on 12 stripes, and the servers pay 50 µs for a packet.

## How a follower learns what has changed

Only the chosen design was built. The other figures are calculated, for a stripe with 5,461 columns and 250,000 rows a second.

| Option | Why not |
|---|---|
| The server tells its clients of writes | It offers only reads and writes, and knows nothing of columns |
| A dense table of tails, which every committer writes | A pass has two writes for each column, and this is a third |
| Read the journal, which lists a pass's tails already | Each pass overwrites the last, so a follower would have to look as often as passes are made. To make the journal a ring would put a hint's needs into the redo, on which safety rests |
| Only chimes, which the steward rings too | It is by far the simplest, and at the full load it is nearly as cheap, since a quarter of the columns change between two looks anyway. But any pass of a few hundred columns rings them all. So the cost follows the columns again at any middling load |
| A volatile list of each pass's columns | Nothing is logged. But it needs a second exchange in each look, since a batch is either relaxed or strict. And it could be written only after the pass has landed, so a `read` with no time could miss a row that has its receipt |
| Trust the list's tails, and read no record | It saves 8 bytes and an access for each column. But all eight followers read the whole list, so longer entries cost more than that. And a hint would decide what is committed |
| **A logged list of each pass's columns, and chimes for lockers** | Chosen |

An entry has about three bytes for each column, where the pass logs about 100 for a column with one row. It is the one cost that the main job pays with no follower, and it was not measured by itself.
Sorting would save a byte for each column, and would cost the steward about as much time as the byte costs the links.

The list says how far each column has grown. So the next look reads the record and then the frames in the same batch, and the record says how many of those frames count. A row is seen in the second look, and not the third.
Of a record that the steward holds, only the word that it changes is read. The rest of the line is known, and the word's checksum says whether that still holds.

### Lockers

Any number of peers write, with no read-modify-write.

| Option | Why not |
|---|---|
| A line of recent columns for each seat | 256 seats make 16 KiB to read |
| A word that names the column | A second writer overwrites it, and nobody can tell |
| A grid, in which a writer changes a row's word and a column's | One change has one candidate, and not 43. But a look may see only one of the two writes |
| **127 words, each shared by every 127th column** | Chosen. A writer stores a new value in the same packet as its record |

With 65,536 columns on one stripe, a locker's row makes a follower read 516 words. So there the cost still has a small part that follows the columns.

### Where it lies

The offices of an older region cannot grow, so both parts had to fit in space that every region has. The chimes have the lines that format 1's catalogue used for its log. They lie in the lock table, so a full disk cannot refuse them.

We first meant to put the list in the second office, which servers never use, but a region with little room has only one office. The logged bytes under the volatile rings are free too, but a relaxed batch becomes a plain one beside an old mirror.
A dense journal uses about a third of its space, so the list shares the far end. A pass whose journal might reach there writes no entry.

### When the news is wrong

The news only says where to look, so it can cost time but no right answer. A follower that is lapped, or meets a bad entry, reads all its records. A redo makes the list's end jump before it writes the seals, so a receipt never comes ahead of its news.
Damage tells nobody, and neither does a writer of format 5. So a follower also reads 16 records a second in turn. A full turn of 65,536 takes over an hour, but each record lies on a page of its own, and most of those are not in a server's memory.

### On memory

Nothing has changed there. A chime would be one more line in each append, which has about ten, and a follower's reads cost only itself. The miss in [following.md](following.md#what-is-missed) stands.

## Few, large requests

A look is one exchange for each stripe. The pause between two grows with the lists' rate, up to 12 ms. So in the mixed load a server should answer about 670 looks a second, and a row should be seen within two pauses and a round trip of its commit.

An idle follower's strict read made the leader ask the other mirrors 60 times a second. After a quiet second it now makes relaxed reads, and one strict one in each second. In the simulator the leader then sends its mirrors about 150 packets a second, as with no follower, where it sent 274.

The catalogue was asked about each column at its first row. With over 64 names that listed every entry, which is 12 MB. A follower now reads one line for each name, all at the start.

We thought that this would leave no questions for later, and the follower still waited for each answer. That was wrong. On 44 machines, with appends and large rows but no locks, the rows had a median of 45 ms and the followers one of 1.2 to 6.9 s, on a quarter of a core.
By reading, a column's first grant raises its epoch to the clock's floor, which looks like a growth. So nearly every look of every stripe waited for stripe 0, and held up the other eleven. The question is now a batch that nobody waits for. That has not been run on the machines.

## A busy follower's processor time

In the mixed load a follower reads 375,000 rows a second from 8,192 columns, beside eight senders on two cores. Those hosts were full. The aim was under 0.7 µs for a row, in all of the follower's threads.

Two loads through mirrors stood in for it, both with `--followers`, whose own checks take about 0.13 µs of each figure.

- *Alone:* one follower of 8,192 columns on 12 stripes, at 375,000 rows a second. It has the real follower's rows, but an eighth of its news.
- *Among eight:* eight followers of 10,922 columns on two stripes, at 500,000 rows a second. Each stripe has the real load, but each follower a sixth of its rows.

A profile showed about 30% in the kernel, mostly waking and sleeping. Most of the rest was cache misses: a changed column touched its own object, its entry and the object between them, all long out of the cache. Allocation was 7%, and checking the frames only 4%.

| Change | Why |
|---|---|
| One beat for all stripes, which slows with the sum of their news | Each stripe set its own pace, so twelve that were an eighth loaded each got a look every 1.5 ms. Looks that leave together can also share packets |
| Answers are taken three times in a beat | With several looks on their way, it woke every 0.5 ms and at each first answer |
| The entry is copied into the follower's object, and rows' vectors are sized at once | Fewer misses and allocations |
| Those objects are prefetched before each pass over them | The misses overlap |

| µs for a row, with the machine's load at 15 to 30 | Alone | Among eight |
|---|---|---|
| Before | 1.48, 1.59 | 1.17, 1.26 |
| The first three changes | 0.81, 0.81 | 0.94, and 1.23 under a profiler |
| All four | 1.01 | 0.97, and 1.10 under a profiler |

Among eight the beat was at its slowest already, so the gain there is mostly the third change's. Alone, the rest is the beat's.
My first prefetch did nothing, since GCC deletes a function that only prefetches. With it mended, the functions that had the misses fell by about a third beside the benchmark's own, but the noise hides that in the totals.

**So the aim is met only just, if at all:** 0.68 to 0.88 µs alone without the benchmark's checks. Later, at a load of 90, the old and the new code both took 0.67 to 0.89, since slow servers then space the looks by themselves. The full hosts may have been like that too, and nothing has been run on them.
The cost of a changed column was not counted apart from that of a row.

The beat costs time. Alone, a row was seen 21 ms after its receipt at the median, where it had been 5. Among eight it stayed at 19.

Eight followers add about 0.2 µs for a row to the servers, which is 14% on their cores' threads and 9 to 24% on their sockets'. That was not cut for a full load, where the looks were 12 ms apart already.
What is left in the follower is two allocations for each update, which `Rows` needs, and the wake-ups of the thread that reads the sockets. A slower beat would probably gain little, since few of the changed columns would have a second row.

## Owners that are at work

The first mixed run on 44 machines collapsed for other reasons, but its followers were also seconds behind the rows: a median of 5.2 s, where the rows had 0.3 s. Their hosts were full, and they have no profile, so one cause was found only by reading.
A row for several columns marks each one's record while it is written. Any such mark sent the column to an ordinary read, which holds up all of the follower's stripes for several round trips, and for a second more if it times out.

The frames up to a marked record's tail are committed, so they now come with the rest. The ordinary read is made only if the mark lasts for a second, or if the caller has run out of time with no news. That alone did not help enough, as the section before this one says.
Ordinary reads still hold up the other stripes. To make them on tasks, beside the looks, is the next step.

## Backlogs

Columns that need less than an equal share get it all. The others take turns at shares of at least 1 MiB. A share is cut to a whole number of the last row that did not fit, or raised to one.

## Datasets

A dataset's log is a column, so its frames come in the same batch. A snapshot is made from them with no further read. The dataset's heads are read after the frames, and any dropped rows or new column send it to the ordinary read.
A packing need not, since the follower has those rows in hand. Ordinary reads now run side by side, and so do the reads of the schemas.

A dataset that is far behind is still read through its snapshot, one dataset at a time, by the caller.

## Figures

These are single runs on a machine of 32 cores whose load was 80 to 250, so they are rough. The trials were run with all changes together, but each tests one of them.

| Trial | Now |
|---|---|
| A median append beside eight followers, without and with 4,095 idle columns | 2.13 and 2.44 ms. The server used 29% and 32% of a core |
| 8,192 rows of 10 KB, from 16 columns and from 2,048 | 0.31 and 0.25 s |
| The median time until a follower has a row, for columns and for datasets | 11 and 28 ms, where the receipts took 6 and 15 |
| A lone server's processor with no follower; with one of 1 idle column; with one of 65,536 | 0.55%; 1.36%; 1.46%. With the relaxed reads, which spare only mirrors, it was 0.71%, 1.61% and 1.58% |
| 100,000 rows a second in 8,192 columns on two stripes of three mirrors, with four followers: p50 and p99 | Receipts 16 and 50 ms, and followers 25 and 63. In a worse moment, 113 and 749, and 142 and 833 |
| Opening a follower of 65,536 columns | 0.6 s |

A follower in Python then read 0.8 GB from a lone server that keeps 256 MiB in memory. The first time the kernel's cache was empty too. A writer appended meanwhile, and with no follower its p99 was 21 ms before and 11 ms after.

| Backlog | MB/s, cold; warm | The writer's p99 in ms, cold; warm |
|---|---|---|
| 2,048 columns of 200 B rows | 103; 210 | 19; 30 |
| 1,024 columns of 10 KB rows | 162; 279 | 17; 23 |
| 100 columns of 2 MB rows | 121; 208 | 15; 19 |

The noise is as large as the effect, so this does not show that the writers' p99 rises by at most a half.

## Through each interface

Each is the best of three, in ms, from opening a follower of a lone server on loopback until it has every row.

| Rows | C++ | C | Python | `cat --follow`, into a pipe |
|---|---|---|---|---|
| One of 64 B | 15 | 9 | 8 | 23 |
| 500,000 of 64 B in one column | 154 | 126 | 140 | 253 |
| 50 of 64 B in each of 8,192 columns | 192 | 297 | 216 | |
| 100 of 1 MiB | 229 | 247 | 172 | 538 |

The command was the worst. It read the rows that were there already 1 MiB at a time, in several round trips each, and through servers it now reads 8 MiB. At a round trip of 2 ms, 100 MB took 2.3, 3.7 and 3.9 s before, and 0.9, 1.0 and 1.1 s after.

`describe` took 46 ms, where `ls` took 55. It took 254 ms behind a source that had been idle for 500,000 rows, as did Python's `sources()` with 213. `keep` took 90 ms, nearly all of which is joining, and a scrape of `serve --metrics` took 1.4 ms.

## Tests that changed

Every test of `Follow` now also runs beside 40 idle columns, so that it goes by the news. None was changed otherwise. The table of sizes has gained `describe`, `keep` and `serve --metrics`.
