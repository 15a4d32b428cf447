# follower-misses-dead-writers-committed-row

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** The only writer was killed in an `append_all`, just after its commit. Readers found the row in all 16 columns. A follower gave it for some, and for the others only once a new peer had repaired them.

**Cause.** A follower looked at a quiet column again only when that column's record changed. But one column's record commits such a row for all of them.

**Fix.** Once a second the follower reads one more line of each quiet column, in the batch that it sends anyway. That is the head line until it says that the column shares rows, and from then on the line at the tail. If a row there names a decider, the column is read as a reader would.

**Wrong guesses.** The report proposed not to settle a column whose record is in a phase of a commit. On one stripe the other columns' records have no phase, and do not change at all. Watching the decider's record fails too, since the decider need not be followed.

**What else was considered.** Reading the line at the tail of every column would be simpler, but that page may never have been written, and a full disk can refuse to read it.

**Test.** `test_follower_misses_dead_writers_committed_row` pauses the writer 60 times.

**Cost.** One line for each quiet column each second. The rest of such a row comes after up to two seconds.
