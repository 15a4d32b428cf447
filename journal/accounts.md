# Checking millions of rows a second

## The problem

The checker took one 128-byte event for each call and one for each row read back, sorted them by epoch and matched
them. One core kept up with about 500,000 calls a second, and a history took 300 bytes a call. `submit` is meant for
3 to 5 million rows a second on one machine, and for 60 s on 32 machines, whose histories would take 7 GB at the
headline rate. Under `submit` a row also commits inside another peer's grant, so its caller sees no grant to report.

## Options

Only the last was built. The others fell on arithmetic, before any timing.

| | For | Against |
|---|---|---|
| Smaller events, and more threads to judge them | Names the wrong row | Still grows with the rate, and still has to travel between machines |
| A shadow of each column in shared memory, indexed by position | Names the wrong row, in constant space | Needs shared memory, so machines would need a second checker |
| One digest for each writer | A few bytes | A killed writer's last rows cannot be told from lost ones, since its columns stop at different rows |
| One word for each writer and column: its last acknowledged row, and a sum of hashes | One store a row, which no kill can tear. It travels in a few megabytes | Says whose row is wrong and how many are missing, but not which |

The sum ignores order, but each term covers the row's position and epoch, and the audit sees by itself that a
writer's numbers rise. Its lowest 8 bits count the rows, which leaves 26 for the hash: a misplaced row goes unnoticed
once in 67 million times, and a single missing or extra one never.

The audit runs beside the load, so it can meet a row before its writer has the receipt. Such a row waits until the
account has passed it. What is left at the end must be among the rows that a killed writer had outstanding.

## What went wrong

- **Columns of one second.** They were kept from the blocking calls, where a worker has one row outstanding. With
  `submit` through a server, a backlog ended in a burst that overflowed the column, every queued row was refused, and
  resubmitting them kept the run collapsed: 15,200 of 800,000 rows were given up in one run on loopback. Columns now hold the
  whole run where that fits, and a thread of each peer truncates them ahead of time where it does not.
- **A settled offer has no position.** The old checker took its 0 for one, and reported a row out of place.
- **Bypasses from the first announcement.** An append leaves the queue when it sees a serving holder, so in the
  simulator one was "passed" 6 times among 4 peers. The count now starts when it last joined.

## Between machines

The parts share only the region, so their accounts go through a column, and each part audits a share of the columns.
Creating 4,096 columns over a network took 100 s when this was designed, so `scripts/machines pack` makes them in the
file before it is copied.

## Valkey's wait

With `WAITAOF 1 1 0`, four hosts of two peers on loopback saw a longest wait of 929 ms at 50,000 rows a second, and
seemed to hold 34,000. Our reading is that a replica reports its disk only when asked, or once a second, and that the
last batches had nobody left to ask for them. With a timeout of 10 ms and a repeat, the longest wait was 109 ms and the rate 49,000.
Both are single runs on a crowded 32-core VM.
