# pause-within-lease-costs-the-lock

State: fixed.

Found by a model that tested the servers.

**How it showed.** Leaders with a lease of 20 s were stopped for 3 s inside `write_all()`. On waking they got `unavailable`, and gave their locks up
as dirty.

**Cause.** The caller counted its own pause as the server's silence, and gave up before the link's task had read the answer.

**Fix.** Only the link's task counts silence, and not while it was away itself. See [Slow servers and silent ones](../patience.md). Having the task
empty the socket first would not be enough: the pause can come before the request has left.

**Test.** `TwoStripes.PauseWithinLeaseCostsTheLock`, which pauses at 50 moments of the call.

**Cost.** On a machine so crowded that the task is always over 50 ms late, a silent server is noticed several times later.
