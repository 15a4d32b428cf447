# large-free-revokes-healthy-peer

State: fixed.

Found by a model, on real processes. [crowds.md](../crowds.md) has the design.

**How it showed.** A worker appended, freed 2 GiB, and lost its locks.

**Cause.** The thread that beats started the writer of its counts. That maps a stack, which waited 400 ms for the program's `munmap`.

**Fix.** An assistant thread starts and ends threads for it.

**Test.** `Beats.GoOnWhileThreadsStartAndEnd`.
