# damaged-revocation-keeps-dead-holders-lock

State: partly fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A seat's revocation is damaged, and its peer dies. Its locks are not freed until a restore.

**Cause.** A seat has two words, the request and the completion. A revoker that found either damaged gave up.

**Fix.** On the mapped back end a revoker now replaces the damaged word, with no guess at what it held.

- A damaged request has already shut out every life of the seat. It is replaced only by a request that ends the last life which attached, and that is not below the completion. So no life gets its access back.
- A damaged completion was no higher than the request. The revoker drains the writers of every life up to the request, and then stores that.
- If both are damaged, nothing says which lives have been reported as revoked. A migration revokes lives that nobody had, so to store just the dead one could hand a joiner a life that an older peer takes for dead. The seat therefore
  jumps past the lives of every seat, as in a restore.

To retire the seat, as first proposed, would not do: a retired seat tells joiners that the region was formatted anew. Only a revocation of the last life that attached makes the jump, or it could revoke a `fablock run` whose job nobody has ended.

**What is left.** On `direct` the locks stay until a restore. Each host has its own words there, so a survivor cannot replace another host's. That was not tried.

**Test.** `test_damaged_revocation_keeps_dead_holders_lock`, for each word and for both. `test_damaged_revocation_keeps_dead_holders_lock_on_direct` is an expected failure.

**Cost.** None.

**A test of the fix.** A model that had not written it damaged both words for killed, paused and running holders. The lock came free, and no jobs of `fablock run` overlapped.
It left two leads. A peer that had joined before the damage gets `corrupt` for up to 0.1 s, until the seat heals. An empty seat does not heal: it is unusable, and `check` fails.
