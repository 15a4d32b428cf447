# late-hold-says-unavailable

State: fixed.

**Who found it.** The simulator's search, as `swarm/retention/69/3/1000`, once changes to retention had moved its schedule.

**How it showed.** A held snapshot whose deadline passed during its unlock failed with `unavailable`, which says that a change may have taken effect.

**Cause.** The call passed on the unlock's error.

**Fix.** It gives `timeout` once its deadline has passed. The hold is released either way.

**Test.** That trial, which is among those of `sim.search`.

**Cost.** None.
