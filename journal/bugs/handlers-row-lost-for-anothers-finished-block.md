# handlers-row-lost-for-anothers-finished-block

State: open.

Found by a model that tested the fixes of asyncio's fences.

**How it showed.** A handler submitted rows while an unrelated task was in a short block. The block unlocked, the peer was revoked, and the rows ended with `Revoked`. The release does the same.

**Cause.** [Every block fences every handler](deposed-leaders-handlers-append.md), and a row that is sent under a fence is tied to that life.

**Not fixed.** Nothing tells a leader's block from a request's, and landing a deposed leader's row is the worse mistake. Sparing the handlers the blocks that they enter themselves would unfence a leader whose campaign a callback has started.
The row could be untied once its blocks have all unlocked. That was weighed and not built: a busy server is nearly always in some block, and a guard's count falls before its unlock's outcome is known, so a slip there lands a deposed leader's row.

**Test.** `test_handlers_row_lost_for_anothers_finished_block`, an expected failure.

**Cost.** The rows are reported as not committed, and can be sent again.
