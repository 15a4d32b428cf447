# join-times-out-early

State: fixed.

Found by a model that tested the clients.

**How it showed.** A stall of 4 s during `Table(join_timeout=30)` raised `Timeout` after 3 s.

**Cause.** Each step of a join has 3 s, and a first join was never tried again.

**Fix.** A step that times out is tried again until `join_timeout`. A server that cannot be reached at all still gives `unavailable` after 3 s, which
names it.

**Test.** `TwoStripes.JoinTimesOutEarly`.

**Cost.** None.
