# two-heap-trimmers-crash-a-server

State: fixed by reading. It has no test of its own, and was not reproduced.

**How it showed.** Under the address sanitizer, a server of `bench_chaos` crashed once inside `mallinfo2`, on a null link of the C library's heap.

**Cause.** A server's desk and its stripes each have common threads, and each set trims the heap a second after it starts. With another allocator in use, nothing has set up the C library's heap by then. The first `mallinfo2` does so with no lock, and a second thread can walk the lists before they exist.

**Fix.** A thread that finds another at that work leaves it to that one.
