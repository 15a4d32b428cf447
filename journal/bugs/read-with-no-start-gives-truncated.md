# read-with-no-start-gives-truncated

State: fixed.

Found by a model that reviewed the design.

**How it showed.** Beside a fast writer and a limit of 64 KiB, about one `read()` in a hundred failed with `truncated`, though it named no start.

**Cause.** Every row that a try had seen was dropped before its end, eight times running, and the last try's error was passed on.

**Fix.** It now gives the rows that stay, even if that is none. See [read-with-no-start-is-truncated](read-with-no-start-is-truncated.md).

**Test.** `test_read_with_no_start_gives_truncated`.

**Cost.** None.
