# signal-fails-source-opening

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** `column.source(name)` had no timeout, and its server stalled for 0.6 s. A signal whose handler did nothing made it raise `Unavailable`. `add_column` and a `dataset()` that creates did the same in a narrower window.

**Cause.** These calls read after their commit. A signal ends that read as a timeout, which leaves the call in doubt, and Python repeated only calls that had done nothing.

**Fix.** All three can be made twice with no harm, so Python repeats them after a signal. If the repeat fails too, the error is still the doubt, since the first try may have landed.

**Also weighed.** To see those reads through, as a commit is. A source's can take long, and would then ignore deadlines and Ctrl-C.

**Test.** `test_signal_fails_source_opening`.

**Cost.** None.
