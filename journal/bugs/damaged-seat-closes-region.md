# damaged-seat-closes-region

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** One bit flipped in the revocation of an unused seat. Nobody could join, `status` failed, and a dead holder's domain was not reclaimed.

**Cause.** Joiners and rosters read many seats' revocations in one call, which fails as a whole.

**Fix.** When that call finds damage, they ask seat by seat. A damaged seat has no vacancy, and none of its lives counts as revoked unless it is swept. A watcher that cannot revoke it goes on beating. `check` still reports it.
The word could be rebuilt from its twin, but that would guess at a revocation.

**Test.** `test_damaged_seat_closes_region`.

**Cost.** None without damage. What a peer in the damaged seat held stays locked until a restore.
