# mended-record-drops-transaction

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A writer died inside a transaction on two domains, one bit of the follower's record flipped, and somebody used the decider. The
restore mended the bit and dropped the follower's half in silence.

**Cause.** The decider's next owner could not read the follower's record, took that for "no redo stands there", and ended its own phase without
delivering the promise.

**Fix.** `deliver_redo` delivers when it cannot tell. The restore needed no change.

**Test.** `Redo.MendedRecordDropsTransaction`.
