# read-all-aborts-on-memory-shortage

State: fixed for calls. Some of the library's own threads can still abort.

**Who found it.** A model that reviewed the design.

**How it showed.** Through a server, `read_all` or `aio.sources` ran out of memory, and the program was aborted.

**Cause.** `std::bad_alloc` left a task, which caught only the library's errors.

**Fix.** Tasks that work side by side hand it to their caller. An errand of asyncio gives it as an error, and a chore counts as dropped.

**Test.** `test_read_all_aborts_on_memory_shortage`.

**Cost.** None was measured.

**The library's own threads.** One allocation was made to fail in them while a neighbour died, and each of the first 64 aborted the program. The sweepers, the assistant and the
counting thread now take a shortage as an error. `test_own_thread_aborts_on_memory_shortage` still failed with only those changed. With the heartbeat's thread too it passed, in one run, so it
is still marked as one that may fail.

A later survey failed each of the first allocations in turn. By path none of 260 aborted the program. Through a server 11 of 160 did: as a loop of tasks was woken or set its timer, and as a sweeper listed the seats. The loop now does without that memory, and so does a relief's thread, which a second survey found. That one also found a site that is left, in 2 tries of 279: `Repair`'s destructor writes its flag, which queues a request. The test has a served variant now, which still fails: in a library that was loaded late, as Python's is, glibc allocates a thread's own variables at their first use, and aborts if it cannot. So only the surveys show these fixes, and no test guards them.
