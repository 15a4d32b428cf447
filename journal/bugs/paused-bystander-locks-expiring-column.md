# paused-bystander-locks-expiring-column

State: fixed, but for the cases below.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A peer with a lease of ten minutes was the timekeeper, and was paused in a column's queue. The column stayed locked for that lease.

**Cause.** Any peer could become the timekeeper, and it then queued for columns that it had never opened.

**Fix.** The job passes to the peer with the shortest lease. A timekeeper whose lease is longer than the region's also sits out a long hold, and queues only if the
next hold shuts it out too. See [fitter-timekeepers.md](../fitter-timekeepers.md).

**Test.** `test_paused_bystander_locks_expiring_column` and `Timekeepers.GiveWayToAPeerWithAShorterLease`.

**Cost.** The stall remains if the bystander is paused within a drop, or in the queue of a busy lock, while no peer with a shorter lease has run for two seconds. `test_paused_bystander_locks_busy_expiring_column` is an expected failure for the pause in a queue.

**What else was tried.** Dropping as a second peer with the region's lease needs a second seat, which may not be free, and a host that needs a long lease would lose
that one all the time. It was not built.
