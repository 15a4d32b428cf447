# tied-rows-behind-queued-row-outlive-life

State: fixed.

Found by a model that tested the fixes of calls and rows. The release has it too.

**How it showed.** After a revocation, tied calls that stood behind an earlier row went on waiting for a held column.

**Cause.** A job's life was checked only at the front of its queue, and that of `append_all` only once it had its locks.

**Fix.** A column's first try in each life takes out every job that was tied to an earlier one. `append_all` looks at the life again before it locks. A tied row that is submitted after that try still waits its turn to be refused, and so does an `append_all` behind an untied row.

**Test.** `Ties.TiedRowsBehindQueuedRowOutliveLife`.

**Cost.** One look through each column's queue for each life.
