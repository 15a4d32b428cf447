# signal-handler-spoils-guards-read

State: fixed.

Found by a model that tested every interface.

**How it showed.** Through a word server, Python's main thread waited over 50 ms in `Guard.read`, and a signal handler that called the library ran meanwhile. The read then succeeded with freed memory: a counter of 41 was
raised under its lock to 34251423780. Other runs crashed, or called a sound column corrupt.

**Cause.** A call that holds its lock runs the handlers in place, inside its wait. The handler's calls shared the thread's cache of reads, and evicted the answer that the waiting call was about to copy from.
The wait for fenced writes held a bare reference in the same way.

**Fix.** What belongs to one call is now apart from what belongs to the thread (`src/platform/call_locals.hpp`): its reads, deadline, limit on silence and offer in doubt. A handler's calls start with none of the waiting call's.

**What was not done.** The first version gave the handler all new state, as if it were another thread. That would have let its unlock pass the thread's earlier writes to another stripe, and the thread's unlock pass the handler's.
So the order of writes stays shared, and the two waits that span a handler no longer forget a write that it added. Pinning the one answer would have mended this crash, but left a handler free to replace reads whose order matters.

**Test.** `test_signal_handler_spoils_guards_read`, which fails without the fix in both of its forms. A test that a handler has its own deadline passed without the fix too, and was dropped.

**Cost.** One more look-up in a short list for each access through a server.
