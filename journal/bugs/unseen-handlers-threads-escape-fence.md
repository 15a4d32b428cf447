# unseen-handlers-threads-escape-fence

State: fixed. [The process is now the owner](../fences.md) of its guards, so no task or thread escapes. What follows is the record from before that.

Found by a model that tried to break the last fixes of asyncio. The release fences no `to_thread` call.

**How it showed.** Under uvloop a deposed leader's handler had its `aio.append` refused, but its `to_thread(column.append)` landed.

**Cause.** A task that [was not seen being made](aiohttp-on-uvloop-escapes-leaders-fence.md) counted as a handler, but its context had no mark for a thread to inherit.

**Fix.** Its context is marked when it first calls the library or starts a task. A main task that opens its table before it starts a server so marks all that server's handlers.

**What is left.** A thread that is started before any of those. The library has run no code in that context or its forebears, and the thread has nothing that names the loop. Fencing every thread that has a context would refuse threads that have nothing to do with asyncio.
Marking the main thread's own context at the import would make its plain calls a task's. Neither was built.
A program that opens its table before `uvloop.run` meets this in plain use: under load, with aiohttp, 1,771 such rows landed in 278 terms.

**Test.** `test_unseen_handlers_threads_escape_fence`. Its form `nothing` is the expected failure.

**Cost.** None.
