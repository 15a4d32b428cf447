# Following

## The problem

A trial as a new user followed 500 columns with a loop over `read`. It took 88% of a core while idle, and through mirrors saw a row after 0.7 to 1.0 s. 500 readers with no seat took 2,334 descriptors and 7.9 s to open.
One `read` makes about six dependent round trips, since it must be right beside transactions, truncations, growths and restores.

## How a follower learns what has grown

| Option | Verdict |
|---|---|
| Every commit also writes a hint | One more write in every append, followed or not. Not built |
| Hints only while a follower has asked for them | A follower with no seat may have no right to write. Not built |
| Stewards publish the columns of each pass | It leaves out every row that a lock's holder commits, which on memory is most of them. Not built yet |
| **Read every followed record in one batch** | Built. It costs the writers nothing, needs no format, and cannot miss a commit |

A record that only shows a longer tail is the usual case. Its frames are fetched in the next batch, with every other column's, and their checksums do the rest. Any other change goes to the ordinary `read`,
so following has no rules of its own about damage, gaps or rows for several columns. Relaxed reads were rejected: an old answer could show an abandoned draft at a position that is now committed, and it would pass its checksum.

## Figures

One follower of 4,096 columns, beside 16 peers, on a 32-core virtual machine that other work kept busy. Each is one run of 2 s. Times are from a row's intended start.

| Load | Receipt p50, p99, ms | Visible p50, p99, ms |
|---|---|---|
| Memory, 100,000/s | 0.013, 0.064 | 0.69, 1.36 |
| Memory, 1 M/s, with equal shares | 0.032, 0.52 | 3.0, **1,120** |
| Memory, 1 M/s; the same in a worse moment | 0.051, 19; 0.096, 39 | 3.6, 30; 121, 988 |
| Memory, 1.5 M/s | 0.20, 3.9 | 19, 51 |
| Two lone servers, 50,000/s | 2.1, 4.8 | 4.3, 17.7 |

The first version gave every column that was behind an equal share of a look's 16 MiB. With 2,000 of them that is 64 rows, so the hottest fell a second behind. Those that need less now leave the rest to the others.

Opening takes 14 to 34 ms, and a process then has 11 descriptors by path and 18 through a server.

## What is missed

| Target | Now |
|---|---|
| A p99 of 1 ms on memory under load | 1.4 ms at a quarter of the headline rate |
| Under 2% of a core while idle | 9% on the shim, 12% on `direct`, 5% through a server |

We guessed 40 to 100 ns for a record. It is about 330, since each lies on a page of its own and must really be fetched. So a look at 4,096 takes 1.3 ms with cold caches, and no tuning of it will reach either target.

Through servers this has since been [replaced](following-many.md). What we planned then was as follows.

The next step is a bell for each stripe, which a peer overwrites with its first commit in 10 ms. An idle follower then reads one line, and all the records only four times a second, in case a writer stopped between the two.
Under load it needs the stewards' list of columns, or a line of recent columns for each seat.
