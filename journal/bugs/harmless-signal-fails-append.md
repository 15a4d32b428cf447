# harmless-signal-fails-append

State: fixed.

Found by a model that tested Python and asyncio. The release has it too.

**How it showed.** `append()` with no timeout raised `UnknownOutcome` when a timer's signal came while its row was offered to a slow holder. The token settles, so nothing is lost.

**Cause.** A signal ends the wait as a deadline does, which abandons the offer. Python repeats only a call that has done nothing.

**Fix.** The peer goes on to hear the verdict of an abandoned offer, and fills in its job's receipt. So the call keeps that job while the handlers run, and waits for it again. It appends anew only if the offer was not taken.
Settling the token would not have given the position of a row that shares its parcel.

**Test.** `test_harmless_signal_fails_append`, which now also counts the rows.

**Cost.** None.
