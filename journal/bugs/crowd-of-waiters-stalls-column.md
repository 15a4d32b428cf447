# crowd-of-waiters-stalls-column

State: open. No fix has been tried.

Found by a model that tested the core.

**How it shows.** By path, on 8 cores, 200 processes each submit a short row 50 times a second to one column. For 3 to 6 s they commit about 100 a second, and use every core. With 100 processes the same load is carried.

**Cause, by reading.** A waiter on memory looks at the record every 30 µs to 1 ms, however many wait. So a long queue takes every core, and each heir waits for one.

**A fix to try.** Let naps grow with the seats ahead of the cursor, as they do over a network. The trap is that a waiter which has rung may be granted the domain out of turn, so a long nap must come only after its ring has gone stale.

**Test.** `LongQueue.CrowdOfWaitersStallsColumn`, an expected failure. It shows the supposed cause, and not the stall, since the simulator gives every thread a core.
