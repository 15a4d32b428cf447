# callbacks-drop-lets-leader-lock-untold

State: fixed for a guard that has a callback or a descriptor of loss.

**Who found it.** A model that tested the fixes of Python and fences.

**How it showed.** A leader's `on_loss` callback unlocked the lost guard. The leader's own thread had heard nothing, and took a short lock of another domain. That lock succeeded, and the thread's rows landed behind the new leader's. None of its calls raised.

**Cause.** A lock told its caller only of dead guards that were still open, and the callback's unlock had used up the peer's one report. The grant then ended the refusal of [the thread](callbacks-drop-frees-leaders-own-thread.md) and of all its helpers.

**Fix.** When another caller drops a lost guard that had a notice of loss, the locker gets a mark (`src/table/unheard.hpp`). Its next lock of that table gives `revoked` and frees nobody. A worker that has heard needs no change, since the mark goes when a change, a wait for a submission or a flush gives it `revoked`, or when it unlocks or destroys the emptied guard. A lock of the lost domain is never refused.

**Tests.** `test_callbacks_drop_lets_leader_lock_untold` and `WatchedLeader.*`.

**Cost.** A locker that hears only through the program's own flag, never touches the guard again and then locks another domain gets one `revoked`, as it would if the guard were open. The library cannot tell it from the leader of this bug.

**What else was weighed.** A mark for every drop by another thread would fail the next lock of a pool's thread that only locks for others, as in `asyncio.to_thread(table.lock, ...)`. So a watchdog that polls `check()`, with no notice, and unlocks for the leader leaves no mark. A mark in the strays' record would go with the lock of any other task of the same loop.
