# python-exit-crashes-over-tls

State: fixed.

Found by a model that recorded the core under faults.

**How it showed.** A program imported `asyncio` before `fablock`, and a daemon thread kept a table over TLS open at the exit. With one table, 2 of 1,100 exits died of SIGSEGV. With eight tables and a slow exit handler, about half did.

**Cause.** `OPENSSL_INIT_NO_ATEXIT` counts only in a process's first call of OpenSSL, and Python's came sooner. So `exit()` frees OpenSSL while the table's threads use it.

**Fix.** Every call of OpenSSL is counted. A handler that `OPENSSL_cleanup` runs first waits for those under way, and later calls fail with `unavailable`.
A plain exit handler would also stop TLS where OpenSSL is never freed, and parking the threads would hang a destructor that joins them. Neither was built.

**Test.** `test_python_exit_crashes_over_tls`.

**Cost.** Two atomic operations for each packet. It was not timed.
