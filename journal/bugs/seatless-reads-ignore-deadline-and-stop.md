# seatless-reads-ignore-deadline-and-stop

State: fixed.

Found by a model that tested the clients.

**How it showed.** Behind a paused server `DomainReader.peek(timeout=0.2)` took 3 s, and a `Stop` made it, `ColumnReader.read()` and `Table()` raise `Unavailable`.

**Cause.** The peek set no deadline. A wait with none called every end `unavailable`, and only a timeout becomes `cancelled`.

**Fix.** The peek sets it. An interrupted wait is a timeout, whether or not it had a deadline.

**Test.** `SilentCall.SeatlessReadsIgnoreDeadlineAndStop` for the time, and `test_seatless_reads_ignore_deadline_and_stop` for the stops.

**Cost.** A peek with a long timeout now waits for a silent server that long, and not for 3 s.
