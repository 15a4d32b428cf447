# daemon-thread-crashes-exit

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A daemon thread was handing over a row with a `datetime` when the program ended. The process died of SIGSEGV.

**Cause.** The conversion is Python code, which may give up the interpreter's lock. An exiting interpreter ends a thread that asks for it again, by unwinding it, and our destructors then freed Python objects without the lock.

**Fix.** `call_python` parks such a thread, as the waits already did. It is used for the conversion, for Arrow's methods and for a peek's steps. 99 exits in a row were then clean.

**Test.** `test_daemon_thread_crashes_exit` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
