# steward-memory-grows-after-stall

State: fixed.

**Found by** a model that used the product as a newcomer would.

**How it showed.** After commits had stalled for a moment, a steward grew to many times its size at an unchanged load.

**Cause.** A stream kept its runs in one queue, to reuse their buffers, and reused only the one at the front. While a commit waited there, each relaxed look added an entry. The queue never shrank, and in time every entry carried a large pass.

**Fix.** Relaxed runs have a queue of their own, and each queue keeps at most eight spare buffers. In the test the steward ends with 16 MiB, where it had 67.

**Test.** `test_steward_memory_grows_after_stall` in `tests/bugs/test_steward_memory.py`.

**Cost.** None is expected, and none was measured.
