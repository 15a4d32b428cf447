# restarted-mirror-overflows-buffer

State: fixed.

Found by a model that ran the project's own tests under load.

**How it showed.** In one run of the benchmark's chaos test, a mirror died with "buffer overflow detected".

**Cause.** At each start the Raft library writes its log's first and last positions into 64 bytes, whether or not anybody traces it. With two terms of 19 digits, that
leaves ten digits for two indexes and a count. So a mirror that restarted with two or more unapplied entries, at index 10,000 or later, aborted, and would have again at every start.

Terms had just become that long, when [eras began to count milliseconds](../founding-and-losses.md#eras). But format 2 had the fault too: after a restore its terms had 18 digits, which overflow from
about index 100,000. The search missed it since its terms were small, and its indexes in the thousands.

**Fix.** The library starts with no entries, and then gets them one by one as if from a leader of its own term. That commits nothing and leaves its vote alone. The library's other fixed buffers were read in its
source, and hold the longest numbers. Shorter terms were no cure: ten digits overflow too, once the indexes are long enough.

**Test.** `Raft.RestartedMirrorOverflowsBuffer` in `tests/mirror/raft_test.cpp`.

**Cost.** One step of the library for each unapplied entry, at a start.
