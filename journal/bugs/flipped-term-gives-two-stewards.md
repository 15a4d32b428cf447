# flipped-term-gives-two-stewards

State: fixed.

**Who found it.** A model that tested the lock and the stewards.

**How it showed.** By path, one bit of the first office's term line was flipped. Later a `lock()` took a column from under the live steward, which overwrote the owner's
confirmed rows.

**Cause.** A damaged term line may be an open term of the other back end, so the second office's steward tried to close it. It did so as the life of its own seat. An
office has only one flag for all such seats, so it overwrote the live steward's flag and then lowered it.

**Fix.** `Term` refuses a life that has no flag of its own in that office (T4). `Candidacy` closes another office's term as a new life of that office's seat, and so gives
way to a live steward. That alone would leave the other offices without stewards for as long as the line stayed damaged, so a steward on memory now mends its own line.

Reading the code showed a second fault. Through servers, a damaged term was first redone as if it were by path, and that office takes a journal with other offices'
columns for torn. The served office now redoes it itself.

**Test.** `OtherOffices.FlippedTermGivesTwoStewards` and `CanBeTakenOnceTheFirstsStewardHasMendedItsTerm`.

**Cost.** A steward on memory reads one more line every 100 ms. A failed try for an office takes one more round trip.
