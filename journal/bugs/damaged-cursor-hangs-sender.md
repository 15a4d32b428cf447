# damaged-cursor-hangs-sender

State: fixed.

Found by a model that tested the lock and the stewards.

**How it showed.** A bit of a seat's cursor in an office flipped. That peer's rows for the stripe waited for ever.

**Cause.** The steward dismissed that life, and the outbox knew it. But nothing asked the outbox, so rows kept waiting for room in it.

**Fix.** A link that has been dismissed hands its columns back, and their rows take the locks, as the manual had said. The steward writes a sound cursor for the seat's next life, so `check` has nothing to find afterwards.

**Test.** `test_damaged_cursor_hangs_sender`.

**Cost.** On memory the peer leaves all of that stripe's offices, not only the damaged one.
