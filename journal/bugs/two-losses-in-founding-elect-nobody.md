# two-losses-in-founding-elect-nobody

State: fixed.

Found by the mirrors' search, at seed 555 of `--losses`.

**How it showed.** Two mirrors lost their disks before the third had heard of the founding. All three said "electing a leader" for good, and no restore could begin. Nothing had been written yet.

**Cause.** After two losses only an unfounded mirror may lead, and while one has a log no restore is offered. But one of the lost two had the first leader's opening entry, so the unfounded one was behind, and got no vote.

**Fix.** An unfounded mirror that is behind another does not stand in a restore's way. Letting the one that is ahead lead would spare the restore, but changes who may be elected after two losses, for a trigger this rare.

**Test.** `GroupReports.TwoLossesInFoundingElectNobody`.

**Cost.** None.
