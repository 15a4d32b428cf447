# reader-fills-servers-memory

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** A user who could only read asked for megabytes on 400 lanes of one trunk, and gave no credit. No lane was ever dropped, and each kept a megabyte.

**Cause.** Only the kernel dropped a client that did not read, and it cannot see a lane. Nothing limited what readers held together.

**Fix.** A server closes a lane that has had no credit for 3 s, and stops reading a trunk that has a megabyte queued. A reader could still take a byte now and then, on thousands of connections. So
readers now have at most 256 connections to a stripe, and 32 MiB of unread answers in all.

**Test.** `Trunks.ReaderFillsServersMemory` in `tests/server/trunk_test.cpp`, and `Leader.KeepsOnlySoManyReaders`. The 32 MiB have no test.

**Cost.** Past those limits a reader is dropped, and connects again. A connection keeps its buffers, so by reading the code, 256 readers can still cost several hundred megabytes.
