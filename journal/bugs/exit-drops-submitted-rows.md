# exit-drops-submitted-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A program submitted 100 rows and exited with status 0, and the rows vanished with no warning. It had a daemon thread, and either kept only the column and not its `Table`, or submitted from an exit handler that ran after fablock's.

**Cause.** The exit flushed the `Table` objects that were alive at that moment, and left the rest to destructors. With a daemon thread the interpreter need not run those.

**Fix.** The library knows every submitter of the process. Python's exit handler flushes them all, and warns. A handler of the C library's does it again for rows that came later.

**Test.** `test_exit_drops_submitted_rows` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
