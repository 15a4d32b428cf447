# peek-calls-revoked-holders-domain-clean-after-a-rival

State: open.

Found by a model that tested [the peek's proof of a death](../dead-at-once.md).

**How it showed.** By path, a peer held epoch 2 and had not written. A `fablock run -n` was turned away, and the holder was then paused and revoked. A peek gave epoch 1 and clean, while `status` gave epoch 2 and dirty.
The bytes were right. It lasts until a sweep, so with no other peer it has no bound. With no rival, or through a server, the peek was right.

**Cause.** Under a free record, `Inquest::finds_a_death()` needs the last claimer to be the dead one. The rival had overwritten the claim.

**A fix to try.** Accept a last claimer that has withdrawn, if only revoked lives may hold. It needs a proof that the withdrawal is later than the claim: a live peer that has claimed again, and not yet written its slot, looks the same and may still win.
A peek would then give out a live holder's epoch as dead, which is worse than this. No attempt was made.

**Test.** `test_peek_calls_revoked_holders_domain_clean_after_a_rival` is an expected failure.
