# readers-lock-keeps-dropped-rows-space

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A user who may only read held a shared lock on a region's file. A truncation of 32 MiB then gave no space back. The bytes were still erased.

**Cause.** A hole was punched only under a write lock on the region's file, for which a revoker waits. Any reader can deny that lock.

**Fix.** A process that is denied it takes a shared lock, which no reader can deny, and puts its id in a word of the seat's control line, which no reader can write. A revoker waits while it sees both. The word is a robust futex, so the kernel clears it when the process exits or is killed, in any container. That did not suit [the writers' lock](../format-4.md#the-writers-lock), whose holders have many threads, but a punching process has one. [Format 5](../format-5.md) keeps out the revokers that do not know the word.

| Other option | Verdict |
|---|---|
| Take the lock on `FILE.fablock-lock`, and set a flag in the region | This was the plan. But a revoker that cannot reach that file could never tell that the flag's owner had been killed |
| A shared lock alone | A reader could hold up every revocation |
| The word alone | A flipped bit would hold up a revocation for good |

**Test.** `test_readers_lock_keeps_dropped_rows_space`. The expected failure had been wrong twice over: a column of 8 MiB never gives pages back, and the test's own table ended the reader's lock by closing the file. `test_a_takeover_beside_a_readers_lock_waits_for_a_punch_and_no_longer` stalls a punch, and then lets it go on or kills it.

**Cost.** Three more system calls for each such punch. Beyond eight at once in one seat, the pages are zeroed as before.
