# long-read-ignores-ctrl-c

State: partly fixed.

Found by a model that tested the clients.

**How it showed.** `Column.read()` of 48 MiB from a stripe 20 ms away ignored Ctrl-C, a stop and its timeout for 8.5 s.

**Cause.** A deadline never gives up on a server that answers, and nothing looks at it between the windows of a long read. The read was that slow
because its window was sized by the nearest stripe's round trip.

**Fix.** The window follows the stripe's own round trip, so the reported read ends within a second of the signal. But it is still read to its end.
Ending every bulk read at its deadline would fail a large read that has no time to wait, which works today.

**Test.** `TwoStripes.LongReadIgnoresCtrlC` is an expected failure.

**Cost.** None.
