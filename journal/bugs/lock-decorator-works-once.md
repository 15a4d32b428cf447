# lock-decorator-works-once

State: fixed.

Found by a model that tested Python and asyncio.

**How it showed.** `@aio.lock(domain)` on a coroutine function failed at its second call. It worked in the release.

**Cause.** Since `aio.lock` notes its caller at once, it gave a context manager that could be entered only once.

**Fix.** As a decorator it makes a new one for each call.

**Test.** `test_lock_decorator_works_once`.

**Cost.** None.
