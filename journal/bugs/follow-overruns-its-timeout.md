# follow-overruns-its-timeout

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** `follow()` was called while the server was silent. It gave `unavailable` after 3 s, whatever its timeout.

**Cause.** It read the layout before its deadline was in force.

**Fix.** The deadline covers the whole opening. A table's follower that has none waits, as the table's other calls do.

**Test.** `test_follow_overruns_its_timeout`, and the table of calls.

**Cost.** None was measured.
