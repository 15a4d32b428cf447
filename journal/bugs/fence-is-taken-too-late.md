# fence-is-taken-too-late

State: fixed.

**Who found it.** A tester, a model, in three forms, on the day that [the process became the owner](../fences.md).

**How it showed.** A change began while the leader's guard was open, the guard was revoked and dropped, and the change landed under the next leader. It was a dataset's append that was still reading its stream, an `aio` call that had not yet been awaited, or a blocking Python call that a signal had started again.

**Cause.** The fence was taken when the rows reached the queue, and not when the user's call began.

**Fix.** One rule: a call that reaches the queue later, or again, notes the open guards as it begins (`EarlierGuards`), and the fence adds them. That replaced the scope which carried only a task's lost guards.

**Tests.** `tests/bugs/test_fence_moments.py`, and `test_a_stream_is_bound_to_the_guards_from_before_it_was_read`.
