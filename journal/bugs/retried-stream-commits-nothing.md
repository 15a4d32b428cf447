# retried-stream-commits-nothing

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** A loader appended a CSV file's Arrow reader, and met a timeout or a revocation. The error was transient, so it made the same call again. That gave a receipt, and stored nothing.

**Cause.** The stream is read to its end before the wait, and its rows were dropped with the failure. The second call read an empty stream.

**Fix.** In C++ and C no error of a call that has read a stream is transient, and its message says that a new stream is needed.

In Python a table is a stream too, but gives a new one each time, and must stay safe to retry. Arrow's protocol does not say which kind an object is. So one that has a length counts as readable again, and any other as used up. Many loops go by the exception's class and never look at `transient`, the manual's own among them. So an iterator that has given batches is also remembered, weakly, and a later call that gets none from it raises `InvalidArgument`.

**Test.** `test_retried_stream_commits_nothing` in `tests/bugs/test_interpreters.py`.

**Cost.** Appending a reader that an earlier call has used up is an error, where it did nothing.

Keeping the rows for the retry was the first design. It would commit stale rows for a frame that was emptied in between, and keep a file's worth of memory for as long as its reader lived.

Not covered: a submission's receipt that is taken from `Receipts`, or in C++, keeps its own `transient`.
