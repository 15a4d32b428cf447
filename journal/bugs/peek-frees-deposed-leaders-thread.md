# peek-frees-deposed-leaders-thread

State: fixed.

Found by a model that tried to break the fixes of fences and trunks.

**How it showed.** A deposed Python leader dropped its guard, and then only peeked at a domain that the new leader was writing. Its helper thread's row landed behind the new leader's.

**Cause.** A peek in steps fell back on the public `lock`, which counts as the leader's next lock, and so frees [its threads](../strays.md).

**Fix.** It takes the lock as the library's other calls do, as it already did in C++.

**Test.** `test_peek_frees_deposed_leaders_thread`.

**Cost.** None.
