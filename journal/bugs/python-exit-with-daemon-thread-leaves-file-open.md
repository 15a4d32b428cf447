# python-exit-with-daemon-thread-leaves-file-open

State: fixed.

Found by a model that tested the fixes of old copies.

**How it showed.** A Python program ended normally while a daemon thread still had its table. After the disk had been unmounted cleanly and mounted again, the file was refused until a restore.

**Cause.** A file is [declared closed](../closing.md) only when its last handle goes. The refusal after an unmount came with the fix of [half-written-back-disk-repeats-epochs](half-written-back-disk-repeats-epochs.md), and that was the worse bug.

**Fix.** Once the interpreter has ended, and the last rows have had their wait, an exit handler ends each life that is left as if it had died. It sees the revocation complete, and then closes the file. No Python code can run by then, so nobody sees the difference.
Counting the threads that are inside the library would have spared the revocation, but a daemon thread is most often waiting there.

It cannot be done on `direct`, where only a kill stops a thread's stores. Nor for `exit()` in C and C++, where a later handler or a static's destructor may still unlock a guard. Those programs must close their tables.

**Test.** `test_python_exit_with_daemon_thread_leaves_file_open` and `test_an_exit_closes_the_file_under_a_daemon_thread_that_holds_and_waits`.

**Cost.** Such an exit syncs the file if it is the last peer's, as a close does.
