# memory-shortage-aborts-link

State: fixed.

Found by a model that built the table of calls for Python, asyncio and C.

**How it showed.** Through a word server, an allocation of 64 KiB or more fails. The program was aborted in an open, in any read of a large row, and in whatever call was
running when the client saved its positions. A row of 128 KiB was enough.

**Cause.** The link's task caught only `Error`, and the thread that saves positions caught nothing. The task allocates for each connection, each large reply and each request.

**Fix.** A shortage breaks the connection, as a reset would. The requests are sent again on a new one, so the server looks silent and callers keep their deadlines. Room for
a reply is taken before its request leaves the queue. A save of positions that has no memory is skipped, as it is with a full state folder.

Failing the requests was the other option. It was not tried, since a request that has been sent may have landed, and so its failure would have to end the life.

By path, an open was aborted in the same way, when the thread that keeps the peer's seat had no memory for the shim's cache. A shortage there now fails the open, or ends the life.

**Test.** The column `no_memory_in_any_thread` of the table of calls, and `test_memory_shortage_aborts_open`.

**Cost.** A call that has no deadline and no stop waits until there is memory. Other threads of the library are in [failed-small-allocation-breaks-calls](failed-small-allocation-breaks-calls.md).
