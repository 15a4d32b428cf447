# scan-hangs-without-server

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** With the word server gone, reading a snapshot as an Arrow stream ignored the timeout, a `Stop` and Ctrl-C. A snapshot whose rows had been dropped was also called `invalid_argument`.

**Cause.** Arrow's interface has no place for a deadline or an error's code, and Python read the stream outside its `Stop`s and its watch for signals.

**Fix.** A dataset that reads a stream leaves its deadline in the thread's locals, and a snapshot's stream leaves its error there. In Python the stream keeps the `Stop`s of its maker, and runs the main thread's signal handlers. pyarrow would overwrite a handler's exception with its own, so that is raised when Python next runs.

**Test.** `test_scan_hangs_without_server`, and `test_a_dropped_snapshot_is_not_called_invalid`.

**Cost.** None. The timeout is for each batch, so that a long, healthy read still succeeds.
