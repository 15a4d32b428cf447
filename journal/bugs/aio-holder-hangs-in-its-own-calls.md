# aio-holder-hangs-in-its-own-calls

State: fixed.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** Inside `async with aio.lock(events.domain)`, an await of `aio.drop_before`, `keep`, `source`, `remove_source`, `add_column` or a held `snapshot` of that dataset hung, and kept the lock from every peer.

**Cause.** Such a call runs as a task of the library's, which does not see the locks of the program's task. Only `lock`, `append` and `flush` made up for that with a check of their own.

**Fix.** Every errand that takes a column's lock goes through `_with_lock_of`, which has that check.

**Test.** `test_aio_holder_hangs_in_its_own_calls`.

**Cost.** None was measured.

**The attempt to break it.** Nine calls in 11 arrangements acted as `aio.append` does.
