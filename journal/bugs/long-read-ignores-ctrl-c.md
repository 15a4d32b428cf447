# long-read-ignores-ctrl-c

State: fixed.

Found by a model that tested the clients.

**How it showed.** `Column.read()` of 48 MiB from a stripe 20 ms away ignored Ctrl-C, a stop and its timeout for 8.5 s.

**Cause.** A deadline never gives up on a server that answers. The read was that slow because its window was sized by the nearest stripe's round trip.

**Fix.** First the window was made to follow the stripe's own round trip. Now a read of over 64 KiB also ends half a second after its deadline or a stop. Ending it at
once would fail a large read that has no time to wait. My first try looked only where answers are received, but a long read waits for room to ask.

**Test.** `TwoStripes.LongReadIgnoresCtrlC`.

**Cost.** A read that takes half a second longer than its timeout used to succeed, and now fails.
