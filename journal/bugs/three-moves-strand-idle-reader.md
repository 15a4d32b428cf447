# three-moves-strand-idle-reader

State: fixed.

**Who found it.** A tester, a model, once saw a `ColumnReader` stranded. The model that followed that lead made it repeat.

**How it showed.** All three mirrors were moved while a `ColumnReader` made no call. Its next read gave `unavailable`, and named the old addresses. A reader that reads between the moves follows six of them.

**Cause.** A client [learns the addresses from a welcome](two-moves-strand-running-peers.md), and connects only when it has a request. A peer always has one, since it beats.

**Fix.** A reader's control link now looks for the leader 0.2 s after it loses its connection, though it has no request. Two objections had kept this open. It would come straight back to a server that had dropped it to make room:
so after a call that brought no news it waits 30 s. And a refusal in the background would end it: a control link outlives refusals. A search that finds nobody ends after 3 s, and is made again 30 s later.

**The limit.** A client that is paused or cut off through all three moves knows only addresses at which nothing answers, so nothing can tell it more.

**Tests.** `test_three_moves_strand_idle_reader` and `test_a_reader_with_no_seat_follows_its_mirrors`.

**Cost.** An idle reader connects once to each new leader.
