# ending-thread-hides-leaders-helper

State: fixed.

**Who found it.** `test_thread_appends_after_its_leader_is_deposed`, which failed once on busy cores while a model was changing the fences.

**How it showed.** A deposed leader dropped its guard, and its helper thread's row was then committed.

**Cause.** The drop lists `/proc/self/task` to know which threads existed. If a thread ends just as the kernel lists it, the listing stops, and goes on by position in a list that is now shorter. So it passes over the next thread. A revocation ends several of the library's own threads at just that time. We did not trace the one failure itself, but a test of the list alone showed the gap within 21 rounds, in 4 runs of 4.

**Fix.** The drop reads the number of threads after the listing, and then each listed thread. If as many are still there, the list is whole. Otherwise it tries again, and after four tries it takes every thread that had started by the present tick of 10 ms.

**Test.** `ThreadList.EndingThreadHidesLeadersHelper`. It needs luck to fail without the fix, and none to pass.

**Cost.** One more read of `/proc` for each such drop. In a program whose threads keep starting and ending, one that starts within 10 ms after the drop may be refused too.

**Elsewhere.** `has_exited` already counted in this way. The other listings of threads are those of `fablock run` and of its revokers. By reading, each looks again and again, or looks for a thread that is older than any which ends.
