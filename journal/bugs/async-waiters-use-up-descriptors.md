# async-waiters-use-up-descriptors

State: fixed.

Found by a model that followed up others' leads.

**How it showed.** Of 2,000 tasks that queued for one lock, about half failed with `system`, and nothing else in the program could open a file.

**Cause.** Each errand had a descriptor of its own.

**Fix.** A loop's errands share one. It is kept through an `async with` block, so that the unlock cannot fail for want of it. See [asyncio-callers.md](../asyncio-callers.md).

**Test.** `test_async_waiters_use_up_descriptors` in `tests/bugs/test_asyncio.py`.

**Cost.** None.
