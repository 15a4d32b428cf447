# paused-steward-after-late-beat-stops-rows

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A server stalled for 80 ms, and its steward was paused three seconds later. The stripe's rows waited for over 400 ms. In the simulator the revocation takes 420 ms.

**Cause.** After one late answer, `StewardHeartbeat::beat()` asks for a grace of 400 ms for the next 10 s. That keeps strained stewards from being revoked.

**Fix.** The grace is 220 ms, also after a beat that the steward itself made late. With the watcher's looks, the revocation then comes within 250 ms.

**Cost.** A strained steward that stalls for 220 to 400 ms is now replaced. How often an overload does that was not measured. `StewardWatch.IsPatientForAWhileWithAStewardWhoseBeatWasLate` required that a pause of 300 ms be sat out, which no bound of 250 allows. It now pauses for 200 ms.

**Test.** `StrainedSteward.PausedStewardAfterLateBeatStopsRows`. It times the revocation, for which the rows wait.
