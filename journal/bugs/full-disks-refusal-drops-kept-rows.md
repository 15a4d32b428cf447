# full-disks-refusal-drops-kept-rows

State: fixed.

**Who found it.** A model that tested the C and C++ interfaces.

**How it showed.** A column with a limit dropped 81 of its 112 rows for a submission that a full disk then refused.

**Cause.** The head moved before anything had asked the disk for room.

**Fix.** An owner asks for the rows' room on the disk before it drops. For a row or a transaction in several columns it asks for all of them first. A steward's refused
pass drops nothing either.

**Test.** `test_full_disks_refusal_drops_kept_rows`.

**Cost.** A kept column on a full disk refuses rows that its drop might have made room for.

**What else was tried.** Dropping after the commit, as datasets now do, would need a change to each of the five ways of committing. So a column's drop still stays if its
writer dies or abandons a draft, or if a server's disk fills between the question and the write.
