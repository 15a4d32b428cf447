# damaged-seat-keeps-lock-silently

State: fixed.

Found by a model that tested the fixes of the lock. The fix of [damaged-seat-closes-region](damaged-seat-closes-region.md) brought it in.

**How it showed.** A holder died in a seat whose revocation was damaged. Waiters were told only that its process held the domain.

**Cause.** The roster passed over a damaged seat, even when a caller had asked about that very one.

**Fix.** That question fails with `corrupt` again, which names the restore.

**Test.** `test_damaged_seat_keeps_lock_silently`.

**Cost.** None.
