# stop-gives-timeout-beside-an-unlock

State: fixed.

Found by a model that tested stewards, tokens and leaders through mirrors.

**How it showed.** An `append_all` that waited for another thread's unlock was stopped, and gave `timeout` for `cancelled`.

**Cause.** That wait's error was caught outside the code that tells a stop from a deadline.

**Fix.** All four places that wait so now catch it as a public call does.

**Test.** `FailedUnlock.StopGivesTimeoutBesideAnUnlock`.

**Cost.** None.
