# independent-call-drops-write-order

State: fixed. It came with [the new fence](../fences.md), and was never released.

**Who found it.** A tester, a model.

**How it showed.** A thread's write through a guard was left unanswered on a silent stripe. After one `independent()` call, its next write to another stripe passed that one.

**Cause.** An independent call ended the order of all of the thread's writes, and not only of its own.

**Fix.** It ends the order only if the thread had none when it began.

**Test.** `test_independent_call_keeps_a_guards_writes_in_order`.
