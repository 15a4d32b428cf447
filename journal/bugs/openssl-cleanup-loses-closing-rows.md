# openssl-cleanup-loses-closing-rows

State: fixed.

Found by a model that read the manuals of what the code uses.

**How it showed.** A program hashed something with OpenSSL, opened a table in a global, submitted rows and returned from `main` while its
server was restarting. It crashed as it reconnected, and every queued row was lost.

**Cause.** `OPENSSL_INIT_NO_ATEXIT` counts only in the process's first call of OpenSSL. The program's own call had registered the cleanup,
which then ran before the global's destructor.

**Fix.** The library asks when it is loaded, ahead of ordinary static constructors. If a shared library was sooner still, its handler was
registered before the program's statics and runs after them.

An exit handler that flushes was the other option. It would save the rows, but the table's destructor and its threads would still call a
freed OpenSSL afterwards.

**Test.** `test_openssl_cleanup_loses_closing_rows`.

**Cost.** Every program that links the library makes OpenSSL's base state at its start. One that calls `CRYPTO_set_mem_functions` must
do so from an earlier constructor.
