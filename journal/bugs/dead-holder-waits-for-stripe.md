# dead-holder-waits-for-stripe

State: open.

Found by a model whose part was not recorded.

**How it showed.** A holder died while stripe 1 was out. Its domain on stripe 0 stayed locked until the outage ended.

**Cause.** A revocation is complete only when every stripe has applied it, and stripe 0 hears last.

**Why it is open.** No fix was built. To believe the domain's own stripe is not safe. The holder may be only cut off from the survivors, and may reach the stripe that they cannot. Its rows there that are [tied](../../docs/leaders.md) to the guard would then land after the
next owner had entered, and so could its half of a transaction or of a commit across columns. That breaks promise 1. A dead process is no proof either, since a paused server may still have its writes in a socket.

So for a hold that has written to another stripe, no fix is possible. For the rest it would take a flag in the slot before a hold's first such write, a revocation of one stripe that every mirror logs and old ones refuse, and a roster, a repair and a swept mark
for each stripe. Every argument for the lock assumes that a life is revoked everywhere or nowhere. Mirrors keep a stripe's outage to about a second.

Two shortcuts were weighed later, and neither was built.

| Shortcut | Why not |
|---|---|
| A life says on stripe 0 which stripes it has ever used, and is revoked only on those | It would pass the test, whose holder never used stripe 1, and help no real worker. A first use of a stripe would also need stripe 0 |
| The next owner revokes the holder on a stripe before it first uses that stripe itself | A holder that is only cut off would go on getting receipts for tied rows, which third peers could read, after its successor had begun |

**Test.** `test_dead_holder_waits_for_stripe`, an expected failure.
