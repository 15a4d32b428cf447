# thread-shortage-strands-submitted-row

State: open.

**Who found it.** A model that tested the fix of [descriptor-shortage-strands-submitted-row](descriptor-shortage-strands-submitted-row.md).

**How it showed.** By path, a process that could start no thread for a moment submitted to a held column. The row stayed in its queue after the shortage and the hold had ended, until the sender's next call. A `submit_all` ended with `system`.

**Cause.** On memory the tasks' thread starts on demand, and nothing tries again if it cannot.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. The thread that beats is always there, and could make the next try.

**Test.** `test_thread_shortage_strands_submitted_row`, an expected failure.
