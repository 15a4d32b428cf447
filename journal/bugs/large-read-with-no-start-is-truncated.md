# large-read-with-no-start-is-truncated

State: fixed.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** Python's `column.read()` of 100 MB raised `Truncated` when another process truncated once, though it named no start.

**Cause.** The binding reads in parts of 16 MiB, and every part but the first names a start.

**Fix.** With no start, an overtaken part means that all the rows so far have been dropped. The read lets go of them, and goes on from the new head. It keeps the end that it had at first, so it finishes even if drops keep overtaking it.

**Test.** `test_large_read_with_no_start_is_truncated`.

**Cost.** None.

**A wrong guess.** We first began the whole read again, with a new end. Beside retention that is faster than the reader, that would never have ended.

**The attempt to break it.** 3,400 reads beside truncations had no gap.
