# failed-first-start-ends-joining-peer

State: fixed.

Suspected by a model that tried to break the fixes of disks and mirrors, and shown only by making the file longer by hand. The fix of [read-lock-blocks-first-start](read-lock-blocks-first-start.md) had caused it.

**How it would show.** A peer joins just as a first server starts beside a reader. The server gives way, but the peer has found its file replaced.

**Cause.** The server makes the file longer before its last look for peers, and everybody took a longer file for gone.

**Fix.** Only those who have not joined do. A peer's life keeps the server out, and its next life is refused.

**Test.** `test_failed_first_start_ends_joining_peer`.

**Cost.** None.
