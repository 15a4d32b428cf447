# handlers-row-lost-for-anothers-finished-block

State: fixed.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A handler submitted rows while an unrelated task was in a short block. The block unlocked, the peer was revoked, and the rows ended with `Revoked`. The release does the same.

**Cause.** [Every block fences every handler](deposed-leaders-handlers-append.md), and a row that is sent under a fence is tied to that life.

**Fix.** A row that only that rule has fenced is freed once every block that was open as it was sent has unlocked. See [fences.md](../fences.md#a-handlers-row).

It had been given up for two reasons. A busy server is nearly always in some block, but the row need not wait for later ones. And a guard's count falls before its unlock's outcome is known, so the row does not go by the count.

**Test.** `test_handlers_row_lost_for_anothers_finished_block`, `test_a_handlers_row_outlasts_only_blocks_that_have_unlocked` and `test_blocks_fence_whom_the_manual_says`.

**Cost.** An allocation for each guard of a block. A handler's row is still refused if a block that was open as it was sent is lost, since nothing tells a leader's block from a request's.
