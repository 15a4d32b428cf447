# host-thread-cannot-wait

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** A host that embeds Python ran the program on a thread of its own. Every wait raised "set_wakeup_fd only works in main thread".

**Cause.** The module asked `threading` for the main thread. Before Python 3.13 that is whoever imported it first.

**Fix.** It leaves a pending call, which only the thread that handles signals runs. Until then no thread counts as the main one.

**Test.** `test_host_thread_cannot_wait` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
