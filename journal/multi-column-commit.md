# Committing one row to several columns

## The problem

Each column's tail travels in its own ownership record, and nothing can write two records at once. The writer may
die between any two. Different survivors then take different columns, at any time and in any order. Some of them
know nothing of columns and only mark the domain clean. Some truncate or delete the column that they took.

## Options

Measured with `fablock-column-costs`: simulated microseconds to write, commit and unlock a 64-byte row.

| Columns | No atomicity | Two-phase commit | One decider (kept) |
|---|---|---|---|
| 2 | 3.7 | 4.9 | 4.3 |
| 4 | 7.3 | 9.8 | 8.0 |
| 16 | 29.3 | 39.1 | 30.1 |

**Two-phase commit** writes "prepared" into every record but one, and so pays 0.6 us a column. Its merit is that
the note survives an owner who marks the domain clean. The same can be had for nothing: when any owner clears a
dirty notice, the release sets one bit in the cargo, and a column repairs itself when it sees either. The row at
the tail, which names its decider, is then the prepare. The loser in `bench/alternatives/columns` makes the
accesses of two-phase commit but has no recovery.

These were dropped on paper:

- **The decider's unlock as the commit**, with no extra write. It saves 0.6 us, but the decider's next owner
  cannot tell whether the others have finished. It would have to check them after every such row, or risk
  truncating the only evidence.
- **The decision in the writer's seat.** A seat is reused at once, so a new life would first have to settle the
  old one's rows, and for that it needs their locks.
- **A repairer that takes the other columns' locks.** Its caller may hold any of them already, so no order avoids
  deadlock.
- **Pushing the verdict to the other columns with no lock.** A pusher that stalls can land an old verdict on top
  of a newer one, or in a domain that has since been created at that index.

## What was kept

The last idea works under the catalogue's lock, which comes after every domain's in the order and is needed only
after a crash. The verdict is one word, "your tail is at least this", and only grows. It is true whatever the
column did meanwhile, so neither side needs transaction numbers. The other columns do not wait for the push: they
read the decider's list themselves, without its lock. Readers do the same, so a reader never sees the row in one
column and then misses it in another.

The decider is held longest, so it is the column with the lowest epoch, which has had the least traffic.

## What testing showed

The crash tests passed on their first run, which proved little. So 19 steps of the columns and the catalogue were
removed or reordered one at a time. Five removals failed no test, all of them here:

- checking the generation before a delivery;
- keeping the higher of two deliveries;
- reading the column's own record again after the decider;
- checking that the decider still exists after reading its list;
- clearing the flag before overwriting the list.

Each now has a test in `promise_test.cpp`. One of those still let its removal through, for two reasons. The tests
used a different seed for each step, which renumbers the steps, so "every step" skipped some. With one seed, the
shim happened to fetch the record early at the only step that mattered. They now run every step under each of
twelve seeds, and all 19 removals have been seen to fail.

## Round trips

Over a word server each column first cost two round trips: its release read the bell, and then waited for its own write.
Neither wait is needed. The bells are now requested together, and come back with the decision. The other columns' writes
need only land *before* the decider's last one, which a fence ensures, so only that one is awaited. A fence costs a round
trip between stripes, so the columns go stripe by stripe. The `CommitTrips` tests count these for 32 columns:

| Round trips to write and | One stripe, before | After | Four stripes, before | After |
|---|---|---|---|---|
| commit | 33 | 2 | 34 | at most 7 |
| commit and unlock | 65 | 2 | 66 | 7 |

The locks are still taken one after another. Dashing at all of them at once would need a way to back out of the ones won.
