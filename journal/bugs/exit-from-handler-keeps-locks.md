# exit-from-handler-keeps-locks

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A submitting program called `exit()` from its handler for SIGTERM. It hung, went on beating, and kept its lock. The call is not safe there, but the release got away with it.

**Cause.** The fix of [exit-drops-submitted-rows](exit-drops-submitted-rows.md) added an exit handler that takes the backlog's mutex, which the interrupted submit may have.

**Fix.** The wait runs on a thread of its own, and `exit()` gives it 12 s. The thread starts with the process's first submitter, since starting it in the handler would allocate, and the interrupted
code may be inside `malloc`.

**Test.** `test_exit_from_handler_keeps_locks` raises the signal with that mutex taken.

**Cost.** One sleeping thread while a table that has submitted is open; [at first it never ended](last-thread-never-ends-process.md). Such an exit often takes the whole wait, because the interrupted thread may be the one that was committing: the finder's
script, with 150 exits, ran out of time after 14, though none of them hung.
