# damaged-seat-keeps-lock-silently

State: fixed.

Found by a model that tested the fixes of the lock. The fix of [damaged-seat-closes-region](damaged-seat-closes-region.md) brought it in.

**How it showed.** A holder died in a seat whose revocation was damaged. Waiters were told only that its process held the domain.

**Cause.** The roster passed over a damaged seat, even when a caller had asked about that very one.

**Fix.** That question fails with `corrupt` again, which names the restore.

**Test.** `test_damaged_seat_keeps_lock_silently`. It damages both words, and pauses the holder, since [a dead one no longer keeps the lock](damaged-revocation-keeps-dead-holders-lock.md).
Its earlier form killed the holder, and failed once that was fixed, because the waiter got the lock. It now asks for the same message while the holder is paused, and for a dirty grant after its death.

**A lead.** On `direct`, with a dead holder's request damaged, `fablock run -w 5` ended with status 1 and no message.

**Cost.** None.
