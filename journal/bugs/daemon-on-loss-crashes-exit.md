# daemon-on-loss-crashes-exit

State: fixed.

Found by a model that tested the interfaces.

**How it showed.** Four daemon threads locked and called `guard.on_loss` while the program ended. 31 of 60 exits died of SIGSEGV.

**Cause.** That of [daemon-thread-crashes-exit](daemon-thread-crashes-exit.md), whose fix had missed this call. It starts a thread, which always gives up the interpreter's lock.

**Fix.** It goes through `call_python`. So do the other calls of Python code that a search found: a path's `__fspath__`, a schema's `__arrow_c_schema__`, `UnknownOutcome`'s constructor and the import that `await` makes.

**Test.** `test_daemon_on_loss_crashes_exit`.

**Cost.** None.

It still crashed once in 120 to 420 exits. The core showed a new thread in `_PyThreadState_SetCurrent`, before any code of ours: CPython 3.11 frees the state of a thread that has been started and has not yet run.
`on_loss` starts such a thread, so the exit now waits for a start that is under way, and a daemon thread starts none afterwards. None of 1,500 exits then crashed.
