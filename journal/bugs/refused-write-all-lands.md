# refused-write-all-lands

State: fixed.

Found by a model that tested the core.

**How it showed.** One thread raised a counter with `write_all()` while another's write was refused by a nearly full disk on the other stripe. A
`write_all()` failed with `no_space` and had landed, so a retry counted twice.

**Cause.** A refusal ends the life, and every thread with an unanswered write is told the cause. The commit knew that its outcome was `unknown`, but
`write_all()` passed on only the error.

**Fix.** A call that gives no receipt now fails only with `revoked` or `unavailable` once it may have passed its commit, and the message keeps the
cause (`table/doubt.hpp`). `truncate`, `truncate_all`, `remove` and `grow` had the same mistake. Blaming the disk more narrowly would not do: threads
share runs, and a server that fills up completely also refuses clients whose writes it has already proposed.

**Test.** `FullServer.RefusedWriteAllLands` and `FullServer.ATruncationThatHasLandedIsNotCalledRefused`. The changes to `remove` and `grow` are from
reading, and have no test of a landed call.

**Cost.** Through a server, a `write_all()` that really was refused gives `unavailable` too, since its commit travels with its bytes. A growth takes
one more round trip.

Left as they are: a plain `write()` that fails may have landed in part, and marks the guard dirty. A creation that fails may leave its empty domain,
which a retry opens.
