# locked-reads-outwait-silent-server

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `settle`, `bounds_all` and `read_all` never returned if the link was cut once they had the lock.

**Cause.** They read with no deadline.

**Fix.** They have the bound of every call that has its locks. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

**Test.** `SilentCall.LockedReadsOutwaitSilentServer` and `test_locked_reads_outwait_silent_server`.
