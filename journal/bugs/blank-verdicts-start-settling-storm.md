# blank-verdicts-start-settling-storm

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** Sixteen peers submitted to one column through a server. After one `lock()` of it, the median submit took about 1 s, against the release's 41 ms, and 292 grants followed in 8 s.

**Cause.** That of [blank-slots-slow-submit](blank-slots-slow-submit.md). Over a network each mailbox has 64 slots, so it lasted far longer.

**Fix.** The same. The run then had 33 grants for 15 truncations.

**Test.** `Offers.AFirstParcelThatNobodyTookCostsNoSearch`.

**Cost.** The same.
