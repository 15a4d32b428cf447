# first-revocation-in-outage-shuts-out-newcomers

State: fixed. This round had made it, and no release has it.

**Who found it.** A model that ran the old cases for [the last check](../last-check-of-format-6.md). `dead-stripe-shuts-out-newcomers` passed once, failed on a second run, and then failed in 8 of 12 more. On bdf3a155 it passed in 6 of 6.

**How it showed.** A region was new, so that no peer had yet left it, and one stripe was out. Newcomers used the other stripes for a while. From some point on, every new command failed with status 69, until that stripe came back.

**Cause.** A newcomer passes over a stripe that is out only if stripe 0 shows that the region [has been used](dead-stripe-shuts-out-newcomers.md). Until a peer is revoked, the only sign of that is in the place of seat 0's revocation. [Narrow holds](../narrow-holds.md) brought incomplete revocations, and the opener counted only the complete part of one. So an incomplete revocation of seat 0's first life replaced the sign, and proved nothing itself. A command that took seat 0 during the outage was enough, which made it a matter of luck.

**Fix.** A revocation that proves the use on any other stripe now proves it on stripe 0 too, complete or not. It names a life that has attached, and none attaches before every stripe has heard of the first use. The rule for regions of format 2, which announced nothing, is as it was.

**Test.** `test_first_revocation_in_outage_shuts_out_newcomers` fails with status 69 before the fix. After it, the case passed in 12 of 12.

**Cost.** None.

**Wrong guess.** The case first failed on a later commit, so we suspected that day's changes to how a region is located. The earlier commit failed as often once it was run again.
