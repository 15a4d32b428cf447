# crowd-of-waiters-stalls-column

State: fixed.

Found by a model that tested the core.

**How it shows.** By path, on 8 cores, 200 processes each submit a short row 50 times a second to one column. For 3 to 6 s they commit about 100 a second, and use every core. With 100 processes the same load is carried.

**Cause, by reading.** A waiter on memory looks at the record every 30 µs to 1 ms, however many wait. So a long queue takes every core, and each heir waits for one.

**Fix.** Naps grow with the seats ahead of the cursor, and stewards come once a submitted row has been passed for 100 ms. The naps alone did not carry the load. [waiting-on-memory.md](../waiting-on-memory.md) has the figures.

**Test.** `LongQueue.WaitersFarFromTheFrontLookSeldom` and `StewardsOnMemory.ComeForAHotColumnAmongColdOnes`. They show the causes, and not the stall, since the simulator gives every thread a core.
