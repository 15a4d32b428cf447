# full-server-counts-kill-every-life

State: fixed.

Found by a model that tested the core.

**How it showed.** On a nearly full served disk, one `lock()` that timed out cost a leader its lock, and each later life died at once, about 230 in 8
s.

**Cause.** The count for `metrics` goes to a page that may be new. A refusal ends the attachment, which was the life's own, and each new life counted
the end of the last.

**Fix.** Over a network the counts go through a second attachment of the same life. A revocation fences it like the first, and a refusal costs only
the counts.

**Test.** `FullServer.FullServerCountsKillEveryLife`.

**Cost.** One more connection to stripe 0 for each peer that has counted something.
