# pool-worker-drops-rows

State: fixed.

Found by a model that reviewed the manual, which excused it.

**How it showed.** A `multiprocessing` worker submitted 100 rows to a held column and returned. It ended with status 0, and none landed.

**Cause.** A forked worker leaves by `os._exit()`, which runs no exit handler.

**Fix.** A finalizer of `multiprocessing` flushes every table. A worker runs its finalizers before it waits for its threads, so if any is still running, one more thread waits for them and then flushes. Importing the module now imports `multiprocessing.util`.

**Test.** `test_forked_workers_flush_as_they_return`, for each start method.

A tester, a model, then found that a worker's thread which first imports the module after the target has returned registers its finalizer too late. Such an import now starts the flush itself (the `late import` cases of `tests/python/test_workers.py`).
