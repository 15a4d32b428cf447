# crowd-keeps-mirrors-leaderless

State: fixed.

Found by a model, on real processes. [crowds.md](../crowds.md) has the design.

**How it showed.** With 254 peers on six cores, the mirrors found no leader after a restart.

**Cause.** Every link called every mirror every 10 to 50 ms, and woke every 10 ms. That took the cores.

**Fix.** Calls and wake-ups thin out, a new leader tells those that it had turned away, and mirrors share no thread with clients.

**Test.** `Retries.*`, `Crowd.LosesNoPeerThatIsSlowToFindTheNextLeader` and `Mirrors.HearEachOtherWhileClientsHoldUpTheSocketsThreads`.
