# failing-call-outwaits-deadline

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** An `append_all` with no time to wait found a column held, and took 2 s if its link stalled while it gave back the others.

**Cause.** Once one read had been answered, the release got 2 s of its own. That was for locks whose release cannot stop halfway, and the library's own can.

**Fix.** It keeps the caller's deadline, and the sweeper finishes it. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

**Test.** `SilentCall.FailingCallOutwaitsDeadline`. It replaces a test that judged real time.
