# dead-holder-waits-for-stripe

State: partly fixed. Format 6 reclaims [narrow holds](../narrow-holds.md) while a stripe other than 0 is out. The rest of this entry is from before that.

Found by a model whose part was not recorded.

**How it showed.** A holder died while stripe 1 was out. Its domain on stripe 0 stayed locked until the outage ended.

**Cause.** A revocation is complete only when every stripe has applied it, and stripe 0 hears last.

**Why it is open.** To believe the domain's own stripe is not safe. The holder may be only cut off from the survivors, and may reach the stripe that they cannot. Its rows there that are [tied](../../docs/leaders.md) to the guard would then land after the
next owner had entered, and so could its half of a transaction or of a commit across columns. That breaks promise 1. A dead process is no proof either, since a paused server may still have its writes in a socket.

So for a hold that has written to another stripe, no fix is possible. For the rest it would take a flag in the slot before a hold's first such write, a revocation of one stripe that every mirror logs and old ones refuse, and a roster, a repair and a swept mark
for each stripe. Every argument for the lock assumes that a life is revoked everywhere or nowhere. Mirrors keep a stripe's outage to about a second.

Two shortcuts were weighed later, and neither was built.

| Shortcut | Why not |
|---|---|
| A life says on stripe 0 which stripes it has ever used, and is revoked only on those | It would pass the test, whose holder never used stripe 1, and help no real worker. A first use of a stripe would also need stripe 0 |
| The next owner revokes the holder on a stripe before it first uses that stripe itself | A holder that is only cut off would go on getting receipts for tied rows, which third peers could read, after its successor had begun |

**What was tried.** A revocation went to stripe 0 at once, with no wait for the others. The domain was then granted, but the reported script saw the dead holder's row land on the silent stripe after that grant.
The swarm failed at seed 110, with "promise 1: a write of seat 2 life 16 landed after its revocation". It was taken out again.

**Why no survivor can do better.** Take two histories. In one the holder is dead and stripe 1 is out. In the other the holder is cut off from stripe 0, and the survivors from stripe 1. The survivors see the same in both, for as long as
the cuts last. In the second the holder still commits rows on stripe 1, since nobody can tell that server to refuse them. So whoever grants the domain in the first history grants it in the second, and promise 1 is broken there.
Only a holder that must ask stripe 0 before it uses another stripe, or a server that stops on a timer, would set the two apart. The first is the flag above, and the second rests safety on a clock.

**A design with no change to the servers.** We worked the first shortcut out, and did not build it. A life writes on stripe 0 that it will use a stripe, and then reads whether it is being revoked. A revoker writes that, and then reads the life's stripes.
One of them sees the other. Three things stand in its way.

- The revokers' word has many writers, and a stalled one can overwrite a newer notice. So it takes a word for each pair of seats, or a conditional revocation in the mirrors' log.
- A life's first write to a stripe would wait for stripe 0. Today a peer can begin on a healthy stripe while stripe 0 is out. The two histories above show that no design has both, so this trades one outage's stall for another's.
- A life that has ever used the silent stripe gains nothing, and after a few locks that is every worker.

**Tests.** `test_dead_holder_waits_for_stripe` passes, and `test_dead_holder_waits_for_stripe_zero` is an expected failure. `Bystanders.NobodySucceedsAHolderThatCanStillWriteToAnotherStripe` is the second history.
