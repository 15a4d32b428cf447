# memory-shortage-keeps-lock

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** A process ran out of memory as it wrote a large batch. The call raised `MemoryError` and kept the lock for good. In a background task the process aborted.

**Cause.** `std::bad_alloc` passed by the paths that give a lock back and end a job, which catch only the library's errors.

**Fix.** Around the storing of a job, a visit and a task's work, it becomes a transient `system` error. A batch that meets it is refused alone. Catching it in every `attempt` was weighed, and would have changed C's `ENOMEM` for all calls. A failure of one of the small allocations between those steps is still not survived.

**Test.** `test_memory_shortage_keeps_lock`.

**Cost.** Such an append gives `system`, not `MemoryError` or `ENOMEM`.
