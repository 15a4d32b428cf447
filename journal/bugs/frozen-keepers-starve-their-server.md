# frozen-keepers-starve-their-server

State: open.

Found by a model that [repeated the tests under the sanitizers](../flaky-tests-under-sanitizers.md#a-crowd-of-frozen-jobs-can-starve-its-own-server).

**How it showed.** Under `tsan`, on 6 crowded cores, the server of `test_run_crowds` fell behind, and its 40 keepers froze their commands. They did not recover in five minutes.

**Cause.** The keeper of a frozen job looks every 5 ms, and scans `/proc` several times in each eighth of its lease. That took 0.3 of a core under `tsan`, and 0.1 in the release build beside 785 processes.
Each keeper has a session of its own, so a kernel with autogroups gives each as much time as the server's whole session. The server then stays too slow to confirm their locks.

**What was tried.** No fix, for lack of time. The scans catch processes that escape a freeze, so fewer of them would need a proof that none does.

**Test.** `test_frozen_keepers_starve_their_server`, an expected failure that may pass. It shows the cause and not the starvation, which has not been reproduced in the release build.
One keeper with a lease of 2 s took 0.19 of a core, where the test allows 0.01.
