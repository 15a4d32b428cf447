# open-calls-passing-errors-lasting

State: fixed.

Found by a model that tested the core on every back end, with a record.

**How it showed.** An open that found every seat taken, or whose server went away during the join, said that its error was not transient. A worker that retries while `transient` gave up for good, though the next open worked.

**Cause.** When a peer stops trying to join, it marks its error as lasting, since that table never works again. The first join's error went the same way, but its caller has no table yet.

**Fix.** The first join's error keeps its own mark.

**Test.** `test_open_calls_passing_errors_lasting`, which fails without the fix.

**Cost.** None.
