# with-many-locks-takes-quadratic-time

State: fixed for threads. By reading, a plain `with` inside an asyncio task still copies its list of blocks for each guard.

Found by a model that tested large regions and overload.

**How it showed.** A Python `with` block takes tens of thousands of locks. Entering it took seconds, growing with the square of their number.

**Cause.** Each new pin swept the thread's whole list for those that had been unlocked.

**Fix.** A new pin drops the unlocked ones at the end of the list, and sweeps the rest only when the list is full. Keying the list by domain would have cost every lock a hash.

**Test.** `test_with_many_locks_takes_quadratic_time`.

**Cost.** None was measured. A wait for one more lock still looks through the list once.
