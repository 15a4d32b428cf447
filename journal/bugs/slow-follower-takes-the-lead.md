# slow-follower-takes-the-lead

State: fixed.

Found by a model that tested the servers.

**How it showed.** A stripe's preferred mirror came back behind a slow link. It was handed the lead, and every call then waited for that link.

**Cause.** It asked once its own disk kept up, and the leader agreed without regard to its distance.

**Fix.** The leader notes at each tick whether a follower has yet to answer a round that the other answered a tick ago, and heeds only the bid of one that has lately not been late. A leader that is failing or out of reach still hands over to anybody.

**Test.** `Strain.SlowFollowerTakesTheLead`, which also sees it lead once the link is well. It replaces a test that watched real processes for 15 s, and that passed with the fix. On a crowded machine a stall can give that mirror the lead by an election, so it could not stay.

**Cost.** A difference of under 10 to 20 ms goes unnoticed. With the third mirror away there is nothing to compare with, and every commit waits for that link anyway.
