# read-with-no-start-is-truncated

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** From 20 ms away, every `read()` with no start of a column that kept 32 MiB and got 12 MB a second failed with `truncated`.

**Cause.** The reader looked at the head, and read there some round trips later. If the first row had been erased by then, it found no frame to start from. It tried that eight times, and only in a column with retention.

**Fix.** The order is reversed. The reader copies the lines first, with a margin, and then reads the head, which is the start of a row and says which of the copy was still rows. The ordinary reader then runs on that copy, so limits, gaps and damage have no second set of rules. The margin doubles until it covers what goes during a copy. This holds for any drop, so the special case for retention is gone.

**What else was considered.** The report's fix was to give no rows, with `next` at the head. That passes the cases, but tells a distant reader that a column of 32 MiB is empty. The read gives no rows only if all that it saw has gone eight times running.

**Test.** `test_read_with_no_start_is_truncated`. Its link drops rows at each of the reader's requests, so it needs no luck.

**Cost.** Nothing for a read that is not overtaken. One that is holds its lines twice in memory.
