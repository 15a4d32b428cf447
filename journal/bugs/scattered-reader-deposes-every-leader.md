# scattered-reader-deposes-every-leader

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** A user who could only read sent runs that each read one byte from 87,000 pages. The lead changed 44 to 59 times in 15 s, and a peer got a tenth of its work done.

**Cause.** The leader loaded all of a run's pages in one turn of the thread that also answers the other mirrors. That took longer than they wait, even from the kernel's cache.

**Fix.** A run whose pages are not all in memory is now read in turns of at most 64 loads or half a millisecond, into a buffer of its own. Users who may only read share one such allowance, and all
others another. No further request of a reader is taken while one waits for pages. The client hears that its request is getting on, so it does not give up. A reader's relaxed run goes the same way, and now weighs what it reads.

The finder proposed to load the pages first, on another thread, and answer afterwards. But such a run has more pages than the cache, so the first would be gone before the last had come.
With the fix, on a busy machine, the lead did not change, and the peer made 2,569 appends where it had made 660.

**Not done.** Writes, pinned reads and a peer's relaxed reads still load their pages in one turn. Only those who may write can send them.

**Test.** `ColdPages.ScatteredReaderDeposesEveryLeader` in `tests/store/front_end_test.cpp`.

**Cost.** Each read looks its pages up once more. A cold run's reads are no longer of one moment, which the wire never promised.
