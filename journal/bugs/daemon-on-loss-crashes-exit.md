# daemon-on-loss-crashes-exit

State: fixed.

Found by a model that tested the interfaces.

**How it showed.** Four daemon threads locked and called `guard.on_loss` while the program ended. 31 of 60 exits died of SIGSEGV.

**Cause.** That of [daemon-thread-crashes-exit](daemon-thread-crashes-exit.md), whose fix had missed this call. It starts a thread, which always gives up the interpreter's lock.

**Fix.** It goes through `call_python`. So do the other calls of Python code that a search found: a path's `__fspath__`, a schema's `__arrow_c_schema__`, `UnknownOutcome`'s constructor and the import that `await` makes.

**Test.** `test_daemon_on_loss_crashes_exit`.

**Cost.** None.
