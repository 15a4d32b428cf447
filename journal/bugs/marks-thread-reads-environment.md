# marks-thread-reads-environment

State: fixed.

Found by a model whose part was not recorded. It was not seen to fail.

**Cause.** A peer's thread for the second mark found the state folder by `getenv` twice a second, and its heartbeats did so for the twin. That races with a program's `setenv`, and a program that changed the variable had its marks move.

**Fix.** The folder is looked up once, by the thread that opens the file.

**Test.** `test_marks_thread_reads_environment`.

**Cost.** None.
