# direct-debugged-holder-keeps-lock

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A holder under an idle debugger was killed, and its lock was never freed.

**Cause.** A pidfd is silent until the debugger has collected every thread.

**Fix.** A process whose threads are all exiting can store no more: see [presence.md](../presence.md).

**Test.** `test_direct_debugged_holder_keeps_lock`.

**Cost.** Two reads of `/proc` for each thread of a dying process.
