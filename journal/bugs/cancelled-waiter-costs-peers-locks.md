# cancelled-waiter-costs-peers-locks

State: fixed.

Found by a model that tested guards, ties and deadlines.

**How it showed.** `pthread_cancel` of a thread that waited in `lock()` ended the whole peer's life, so another thread's guard was revoked. One that waited in `append()` also left its row first in the queue, and every later append of that process timed out ([cancelled-append-wedges-column](cancelled-append-wedges-column.md)).

**Cause.** No call is meant to be a cancellation point, and that was kept by a `NoCancel` round each system call that somebody had thought of. The `pread` that asks whether the file is still there had none. `Member::or_end` took the forced unwinding for a failed write.

**Fix.** `attempt()`, which every public call goes through, turns cancellation off. So do the two places that close things from a destructor: the deleter of a peer, and `Descriptor`.

**Test.** `test_cancelled_waiter_costs_peers_locks` makes a call of each kind with a cancellation pending, by path and through a server. By path it fails without the fix.

**Cost.** Two calls of `pthread_setcancelstate` for each `attempt()`. Only the outermost changes the state.

**What failed.** With `NoCancel` inline, every object file named a `pthread_` function, which the inspection of the library's calls rightly refused. It is out of line now.
