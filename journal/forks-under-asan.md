# A fork under the address sanitizer

CI refused the first stage's work. Its `asan` stage failed after 960 s, where it takes 300, and the part of the log that was kept did not name the test.

**Finding it.** A test is given 900 s, so 960 meant a hang that began about a minute in. In an earlier log the tests that start then are those of `tests/fabric`, most of which fork. Repeating
124 tests of that stretch, twelve at a time on a busy machine, hung four of 4,110 runs, in `RevocationRace` and `FilteredRevoker`. Each child was waiting in
`SizeClassAllocator64::GetFromAllocator` for a lock that the parent's `fablock-marks` thread had held at the fork. That this was also CI's failure is inferred, from the time and the place.

**Cause.** The C library holds its allocator's locks across `fork`. GCC 12's sanitizer replaces the allocator and does not. The risk was known, and Python's forking tests already skip that
sanitizer. Format 3 made it likely: merely opening a pool now starts the marks' thread, whose first allocations come just as a test forks. A program that is built without the sanitizer is not affected.

| Option | Why not, or what it gave |
|---|---|
| Skip the forking tests under the sanitizer | They are in about twenty files, and are the only ones that run revocation's races under it |
| Fork before anything is opened | Many test what a child inherits |
| A newer runtime | Debian 12 has none for GCC |
| Hold the runtime's locks in `pthread_atfork` handlers | Chosen: `tests/support/asan_fork.cpp`. The functions are hidden in the shared runtime, so these programs link the static one. A fork takes about 70 ms on a busy machine |

`Child.CanAllocateThoughItsParentsThreadsWereAllocating` hung in four runs of four without the handlers, and passed twenty of twenty with them. The command keeps the shared runtime, since Python's tests preload that.
The runtime's quarantine has a lock that cannot be reached, and is held for a few instructions.

The thread sanitizer's allocator has the same flaw, and no function to lock it with. That test hung under it once, and now skips it. 1,838 runs of the other forking tests under it did not hang, but the risk is there.

Repeating the suite under load found two more tests that failed now and then. One is in [sanitizers.md](sanitizers.md). The other was any test of the released servers' files: all unpack one table, and in the user's one state folder
they saw each other's restores. One failed 20 of 42 runs beside copies of itself, and none of 70 with a folder of its own, which each now has.
`LoneServer.TakesOnTwoMirrorsUnderLoad` failed once under the thread sanitizer, beside a second whole run: its client was refused for 3 s. It did not wait for its server to start, and now does. The server's log was not kept, so a slow start is a guess.

`scripts/test` now repeats a failed stage's last lines in its summary, so that the end of a log names the test.
