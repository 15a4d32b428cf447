# mutex-relock-in-stop-scope-times-out

State: fixed.

Found by a model that tested guards, ties and deadlines.

**How it showed.** Inside a `StopScope`, a second `Mutex::lock()` by the holder threw `timeout` at once, not `invalid_argument`.

**Cause.** A stop turns "never" into a deadline 200 years off, which the mutex took for a timed try.

**Fix.** It compares with that far deadline.

**Test.** `MutexTest.MutexRelockInStopScopeTimesOut`.

**Cost.** None.
