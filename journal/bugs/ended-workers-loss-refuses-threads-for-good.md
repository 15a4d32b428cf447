# ended-workers-loss-refuses-threads-for-good

State: fixed.

Found by a model that tried to break the fixes of fences.

**How it showed.** A service had a thread for each job, which locked a domain and had a pool's thread append. One job lost its guard and ended. The pool's thread was then refused for good.

**Cause.** It came with [the rule for strays](../strays.md), which waited for the next lock of a thread that no longer existed.

**Fix.** Once the threads that lost the guards have ended, a grant to any thread that is not itself refused frees the others.

**Test.** `Strays.EndedWorkersLossRefusesThreadsForGood`.

**Cost.** An ended leader's helper is freed by an unrelated lock too. The two programs make the same calls.
