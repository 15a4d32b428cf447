# three-moves-strand-idle-reader

State: open.

**Who found it.** A tester, a model, once saw a `ColumnReader` stranded. The model that followed that lead made it repeat.

**How it showed.** All three mirrors were moved while a `ColumnReader` made no call. Its next read gave `unavailable`, and named the old addresses. A reader that reads between the moves follows six of them.

**Cause.** A client [learns the addresses from a welcome](two-moves-strand-running-peers.md), and connects only when it has a request. A peer always has one, since it beats.

**Why it is open.** No fix was built. A reader would have to keep a connection while it is idle, and search for the leader whenever it lost one. Then it would come straight back to a server that had dropped it to make room,
and a refusal that it met in the background would end it for good. A reader that is paused through the moves would be stranded all the same. The error says what is wrong, and a reader that is opened with the new URL works.

**Tests.** `test_three_moves_strand_idle_reader`, an expected failure, and `test_a_reader_with_no_seat_follows_its_mirrors`.
