# thread-shortage-strands-submitted-row

State: fixed.

**Who found it.** A model that tested the fix of [descriptor-shortage-strands-submitted-row](descriptor-shortage-strands-submitted-row.md).

**How it showed.** By path, a process that could start no thread for a moment submitted to a held column. The row stayed in its queue after the shortage and the hold had ended, until the sender's next call.

**Cause.** On memory the tasks' thread starts on demand, and nothing tried again if it could not.

**Fix.** The heartbeat's assistant, which is always there, tries again after each beat.

A `submit_all` in such a shortage still ends with `system`, as not committed. That was left: the answer is true and prompt, and to wait instead would hang a flush for as long as the shortage lasted.

**Test.** `test_thread_shortage_strands_submitted_row`.

**Cost.** One load for each heartbeat.
