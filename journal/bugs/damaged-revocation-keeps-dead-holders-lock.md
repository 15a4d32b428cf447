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

**On `direct`** each host has its own words, and a seat's state is the highest of any host. A revoker replaces only its own host's, and only when it ends the last life that attached. A damaged request always makes the jump there, since another host may have acted on it. A damaged completion becomes the highest request, once the occupant is known to be fenced.
Where a lower answer is the safe one, as in asking whether a seat is vacant, damaged words are passed over. So a damaged seat no longer keeps joiners out of its neighbours, or its host from serving other seats' revocations.

**What is left.** On `direct` every line has one host that writes it. So a damaged completion keeps the locks until a peer of its own host revokes the seat. A damaged request of such a host only keeps the seat closed.

**A wrong first try.** A revocation still failed on another host's damaged completion. That host was waiting for this one's fence before it could mend the word, so neither went on.

**Tests.** `test_damaged_revocation_keeps_dead_holders_lock` and `test_damaged_revocation_keeps_dead_holders_lock_on_direct`, for each word and for both, and `Direct.ADamagedRevocationIsReplacedOnlyOnceItsPeerIsFenced`. `test_damaged_revocation_of_an_idle_host_keeps_dead_holders_lock` is an expected failure for the completion.

**Cost.** None.

**A test of the fix.** A model that had not written it damaged both words for killed, paused and running holders. The lock came free, and no jobs of `fablock run` overlapped.
It left two leads. A peer that had joined before the damage gets `corrupt` for up to 0.1 s, until the seat heals. An empty seat does not heal: it is unusable, and `check` fails.
