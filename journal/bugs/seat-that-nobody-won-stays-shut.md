# seat-that-nobody-won-stays-shut

State: fixed.

Found by CI, where `Backups.OfABusyRegionAreEachOfOneMoment` hung under TSan.

**How it showed.** Two threads opened a region of two seats at once. One of them was still joining after 200 s.

**Cause.** Both can lose a seat's splitter, which leaves its door shut for a life that nobody has. A joiner revoked that life only after the region's `dead_after`, which there was ten minutes.

**Fix.** A life that has made no beat holds nothing and has asked for no lease. It gets at most the 3 s that a join may take.

**Test.** `Seats.ThatNobodyWonComeFreeLongBeforeTheLease`.

**Cost.** A joiner that is paused for 3 s before its first beat, in a full region, must try again.
