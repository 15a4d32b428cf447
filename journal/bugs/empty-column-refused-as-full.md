# empty-column-refused-as-full

State: fixed. The refusals were a regression of the fix of [senders-queue-for-full-column](senders-queue-for-full-column.md). The rows that were not erased are older.

**Found by** a model that tested the fixes of stewards.

**How it showed.** A word server stalled for 5 s just after a `truncate_all` of 64 full columns had committed. The call gave `unavailable`, was made again, and succeeded. Readers found every column empty, but 57 to 61 of them refused each row with `column_full` for as long as a steward had them.
And 590 of the 640 dropped rows were still in the file.

**Cause.** A truncation of several columns commits in their lines of deliveries, and only then moves each head line and erases. A call that gives up in between releases its locks as it found them, so no repair follows.
Readers and owners take the higher of the two heads. Three places did not:

- The steward went by the head line alone. That had cost only a visit to the lock, until its verdict became final.
- The repeat found no row to drop, and so did nothing. That also left an erasure that the stall had cut short after the head line moved.
- The search for erasures that an ended life has left looked only at the head line.

**Fix.** A steward says "take the lock" and not "full" while a delivered or proposed head is above the head line. A truncation that drops no row finishes an earlier one, by the same `unfinished_drop()` as a repair. The search reads the line of deliveries too.

| Also weighed | Why not |
|---|---|
| The failing call marks its columns as cut short | It does nothing for a region that is in this state already |
| The steward counts from the higher head | It takes rows that reach more than a lap past the head line for a restore's gap, and then ignores the column's limit. So it could still refuse what an owner would make room for |

**Other ways to a wrong "full"** were sought by reading, and none was found. A pass that a full disk refuses writes no verdicts, so none counts rows that were not committed. A growth, a truncation and a new policy all need the lock, and the steward reads both lines again when it gets that back.
A column with a limit of bytes, with a policy that is not read yet or with a gap never gets the verdict. The sender of a dataset does not take it as final, nor that of a run behind a bounce.

**Test.** `StalledTruncations.EmptyColumnRefusedAsFull`, and three more of that suite for the erasing. Each stalls the server at every round trip of the call, and each failed at seven of them.

**What was left.** If the call was not repeated and its caller lived on, the rows were not erased until the column's next truncation. See [cut-truncation-is-never-erased](cut-truncation-is-never-erased.md).

**Cost.** A truncation that drops nothing makes two more reads in turn. The search reads two lines for each column, where it read one.
