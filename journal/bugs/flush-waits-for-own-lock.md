# flush-waits-for-own-lock

State: fixed.

Found by a model that tested the limits that the docs admit.

**How it showed.** A thread submitted to a column inside its own `with` block on it, and flushed or waited. It hung with the lock.

**Cause.** Only the calls that lock asked whether the thread had pinned the domain.

**Fix.** Waits for rows ask too, unless they only poll. C and Python report a refused wait as `EAGAIN` and `Pending`, since any other error there means that the row is lost.

**Test.** `test_flush_waits_for_own_lock`.

**Cost.** Such a flush with a timeout now gives `invalid_argument`, not `timeout`.
