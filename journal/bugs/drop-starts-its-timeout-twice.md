# drop-starts-its-timeout-twice

State: fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** `drop_before` with a timeout of 5 s gave up after 6.6 s, of which its early sync had taken 1.6.

**Cause.** The [early sync](drop-syncs-whole-dataset-under-lock.md) and the lock each counted the timeout from their own start.

**Fix.** The deadline is fixed once.

**Test.** `SlowDisk.DropStartsItsTimeoutTwice`, in simulated time. With the fix taken out, a timeout of 500 ms takes 660.

**Cost.** None.
