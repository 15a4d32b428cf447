# large-append-outwaits-silent-server

State: open.

Found by a model that tested the last fixes.

**How it showed.** An append of 3 MB with a timeout of 0.2 s ended `unknown` after 4.5 s, when its server fell silent in the middle of the row. The manual allows 2.5 s.

**Cause.** By reading: the row's store waits out 2 s of silence, and the release that follows then starts a grace of its own.

**What was tried.** Nothing: it was found in the last minutes.

**Test.** None. It is a time, so it needs a script in the simulator.
