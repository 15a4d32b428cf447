# peek-waits-for-other-stripe

State: fixed.

Found by a model that tried to break the fixes. The fix of [lone-survivor-reclaims-late](lone-survivor-reclaims-late.md) brought it in.

**How it showed.** Stripe 0 was paused. A `DomainReader` of a domain on stripe 1 met a hold of 0.1 s, waited out its whole timeout, and blamed the writer.

**Cause.** A peek that meets a writer asks whether it is revoked. Only stripe 0 knows, and the question had the caller's whole deadline.

**Fix.** The question has no time of its own, so it is waited for only while that server speaks. No answer counts as "not revoked", which is the safe side.

**Cost.** None while stripe 0 serves. A seated peek that meets a writer still times out in that scene, as in the release: it falls back on the lock.

**Test.** `TwoStripes.PeekWaitsForOtherStripe`, seen to fail first. The finder's script passes. No new tester has tried.
