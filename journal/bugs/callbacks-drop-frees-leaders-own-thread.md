# callbacks-drop-frees-leaders-own-thread

State: fixed.

**Who found it.** A model that read the fences. It stood among the leads, and the first script showed it.

**How it showed.** A leader's `on_loss` callback unlocked the lost guard, as the manual allows. The leader's own thread had heard nothing, and its next `append` was committed, after the takeover.

**Cause.** A thread that has asked for a lock counts as having [work of its own](../strays.md), and so is spared after a drop. For the leader's thread that lock was the lost one. The rule took it for granted that whoever locks a guard also drops it.

**Fix.** If another thread drops a lost guard, the one that locked it loses that standing, and is refused like any other stray until its next lock. This covers a watcher of `loss_descriptor()` and a garbage collector too.

**Tests.** `test_callbacks_drop_frees_leaders_own_thread` and `Strays.CallbacksDropFreesLeadersOwnThread`.

**Cost.** A thread that only locks a guard for another, or that records its loss after a callback has dropped the guard, is refused until its next lock, unless the change is independent.

**What else was weighed.** To refuse it only once would let any loop of retries through. To spare it once it has called `unlock` on the empty guard would need a guard that remembers its table.

**What is left.** Like any stray, it is freed by [the next lock of a worker that the same revocation hit](workers-next-lock-frees-leaders-thread.md). Here the library does know whom the thread worked for, so a record for each locker could keep it refused. That was not built.
