# status-waits-twice-for-dead-mirrors

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** `status` of three mirrors that all refused connections took 7.2 s. The manual says 3 s.

**Cause.** It waited 1 s for a failover, and 3 s to open the region. After its look it tried to open the region again, as `top` does for its next one.

**Fix.** `status` and `metrics` do not try again, and nothing waits for a failover if no mirror answers. It now takes 3.1 s.

**Test.** `test_status_waits_twice_for_dead_mirrors`.

**Cost.** None.
