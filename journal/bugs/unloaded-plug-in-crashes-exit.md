# unloaded-plug-in-crashes-exit

State: fixed.

**Who found it.** A model that read the manuals of what the code uses. It came with the fix of [python-exit-crashes-over-tls](python-exit-crashes-over-tls.md).

**How it showed.** A program used OpenSSL, loaded a plug-in that linked fablock, unloaded it and returned from `main`. It died of SIGSEGV.

**Cause.** The library gives `OPENSSL_atexit` one of its functions, and nothing can take that back. OpenSSL does not keep that function's library loaded on Linux.

**Fix.** The library marks the shared object that it is in as one that is never unloaded. OpenSSL 4 has no such call and frees nothing at the exit, so there the library does neither. No build against OpenSSL 4 was tried.

| Other option | Why not |
|---|---|
| A plain `atexit`, which also runs at an unloading | It would stop TLS before a host's older statics close their tables, even where OpenSSL is never freed. Their rows would be lost |
| Stay loaded only from the first use of TLS | That takes the loader's lock on any thread, which can deadlock with a plug-in whose constructor opens a table |

**Test.** `test_unloaded_plug_in_crashes_exit`.

**Cost.** With OpenSSL 3, `dlclose` leaves such a plug-in in memory, so loading the same path again gives the old code.
