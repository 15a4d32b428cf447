# timed-out-opening-closes-running-source

State: fixed.

Found by a model that tested the clients.

**How it showed.** An opening failed with a plain `timeout`, and yet it had shut out the running worker.

**Cause.** The opening is written under the lock, and the search for the offset comes afterwards, under the same deadline. That search's error was passed on as it was.

**Fix.** Any failure after the opening's write is now `unavailable` or `revoked`, as it is for a removal.

**Test.** `test_timed_out_opening_closes_running_source`.

**Cost.** None.
