# killed-growth-bars-steward

State: fixed.

Found by a model that tested the lock and the stewards.

**How it showed.** A program was killed near the commit of a growth. No steward took that column until it was grown again, so its rows all queued for the lock.

**Cause.** The growth clears the column's copy of its extent, and nobody wrote it again.

**Fix.** A sender that a steward has sent to the lock looks for the copy, at most once a second, and writes it under the catalogue's lock.
Writing it in the column's repair was not chosen. That would miss columns that an earlier release has already repaired, and copies that are damaged.

**Test.** `test_killed_growth_bars_steward`.

**Cost.** One read a second, for each sender to a column that the steward declines.
