# reader-sigbus-on-full-tmpfs

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A reader was paused, its rows were truncated and others took their room. It died of SIGBUS as it resumed.

**Cause.** It had asked for the page before the hole was punched.

**Fix.** A handler calls the read off, and it is made again the careful way: see [faults-in-a-mapping.md](../faults-in-a-mapping.md).

**Test.** `test_reader_sigbus_on_full_tmpfs`.

**Cost.** A `sigsetjmp` for each read.
