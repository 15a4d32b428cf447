# timed-out-threaded-flush-silences-close

State: fixed.

Found by a model that tested the fixes of flush.

**How it showed.** A task gave up on `to_thread(table.flush)`, its row was refused, and `close()` gave no warning. The release has it too.

**Cause.** A close reported only what no flush had, and the abandoned flush had.

**Fix.** A close follows [the rule](../flush-and-order.md#the-rule) too: it is silent about a loss only if its own caller has heard, or a new one would be spared.

**Test.** `test_timed_out_threaded_flush_silences_close`. `Flushes.TheLastOneReportsWhatNeitherItsCallerNorTheSenderHasHeard` replaces a test which had any flush silence the close.

**Cost.** A close may warn of a loss that some other task has handled.
