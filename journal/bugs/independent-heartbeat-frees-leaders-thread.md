# independent-heartbeat-frees-leaders-thread

State: fixed, by undoing the change that brought it.

Found by a model that tried to break the later fixes of fences and `run`.

**How it showed.** A helper logged one independent row while its process stood by. After the process had led and been deposed, that helper's plain row landed.

**Cause.** For [the audit's hang](audits-thread-is-taken-for-a-stray.md) we had counted an independent change as work of a thread's own. A program that marks such work, as the manual asks, thereby lost the fence for the rest.

**Fix.** It does not count, and the manual now says so.

**Test.** `test_independent_heartbeat_frees_leaders_thread`.

**Cost.** None.
