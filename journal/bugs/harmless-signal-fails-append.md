# harmless-signal-fails-append

State: open.

Found by a model that tested Python and asyncio. The release has it too.

**How it showed.** `append()` with no timeout raised `UnknownOutcome` when a timer's signal came while its row was offered to a slow holder. The token settles, so nothing is lost.

**Cause.** A signal ends the wait as a deadline does, which abandons the offer. Python repeats only a call that has done nothing.

**Not fixed yet.** It could settle the token and go on. But the token of a row that shares its parcel does not give that row's position, which the receipt needs. The call should instead keep its job while the handlers run.

**Test.** `test_harmless_signal_fails_append`, an expected failure.
