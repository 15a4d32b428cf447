# signal-in-server-pause-costs-locks

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** Leaders were appending rows when their server paused for 1.6 s. A signal whose handler did nothing cost each all its locks.

**Cause.** A commit had no way to stop, so an interruption ended the life after a second of silence.

**Fix.** It rides out 2 s, and then ends as `unknown` with its life intact. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

**Test.** `SilentCall.SignalInServerPauseCostsLocks` and `test_signal_in_server_pause_costs_locks`. `WordClient.AnInterruptedWaitForASilentServerEndsTheLife` asked for
the bug, and now asks for a timeout and for the write to land.
