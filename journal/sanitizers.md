# What the sanitizers found

**Asio freed with the wrong function.** The first run under the address sanitizer failed over a hundred tests
with a mismatch of `aligned_alloc` and `operator delete`. Asio 1.22 chooses its allocator by a libstdc++ macro, which
is not yet defined if an Asio header comes first in a source file. So two files compiled two versions of the same
inline functions. The build now makes the choice for all of them.

**The thread sanitizer used 60 GB.** Its first run had three crash searches killed by the kernel, at 42 to 64 GB
each. The simulator switched fibers without telling the sanitizer, which then kept one call stack for all of them,
with the entry frame of every finished fiber left on it, and stored a copy at each allocation. `sim/fiber.cpp` now
gives each fiber its own, and is itself not instrumented, so that a finished fiber's is empty and can be used
again. The first crash search of the catalogue had been seen at 15 GB; it now peaks at 29 MB.

**A peer's network thread outlived Asio's statics.** The test that exits Python under busy daemon threads had the
undefined-behaviour sanitizer report a call on a destroyed error category. A connection that failed at that moment
would have made a virtual call on it, for its message. Messages now come from the standard category, which is never
destroyed. What is left is Asio comparing the categories' addresses, so the `vptr` check was first turned off for
all of `src/fabric/word`. That hid more than it had to, and `tests/ubsan.supp` now suppresses it inside
`<system_error>` alone. The exit test failed 3 runs of 6 with no suppression, 3 of 6 with one by type, and none of
18 with this one.

The suppression is still needed. Asio's categories are statics of inline functions, which a program that uses Asio itself shares with ours. These ways to remove the cause were weighed, and none was built:

| Way | Why not |
|---|---|
| Define the categories ourselves, never destroyed | The linker merges a user's inline Asio code with ours. With two sets of categories, its comparisons with `would_block` would fail |
| Stop the loops before the categories go | An exit handler that runs later and closes a table would wait for ever |
| Make the categories first, so that they go last | The loops still run between then and the process's end |
| Boost.Asio, whose categories need no destructor | It should work, but is a port of every socket and loop, to an older version, and changes what users must install |

**A forked child hung in the address sanitizer.** On a crowded machine, a Python child once waited for ever inside `malloc`. Its
stack showed the lock of one of the sanitizer's size classes, and it had no other thread: one of the parent's must have held that lock at
the `fork`. glibc's allocator guards against this, and GCC 12's sanitizer does not. Python's tests that fork are now left out
under it, so the one with a pool of workers runs only in the release build. The C++ tests that fork met it later: [forks-under-asan.md](forks-under-asan.md).

Python's other tests run under both sanitizers too, with the runtime preloaded into an ordinary interpreter.

**A lifeline at a presence's address.** Once a seat's latch had a presence, which is mapped and unmapped within a join, the thread sanitizer reported a race in 6 of 717 runs of one test on `direct`: between that `mmap` and another thread's lifeline.
It does not see `shmat`, so it took the segment for the mapping that last had its address. A counter already told it about one segment after another. Each segment now replaces a mapping that the sanitizer has seen, the counter is gone, and 1,123 runs passed.
