# smallest-mirror-stays-full-for-good

State: fixed.

Found by a model that tested the fixes of old copies.

**How it showed.** One mirror's disk was smaller than the others', and filled. After a truncation it stayed full, through a restart too, so the stripe could not spare another.

**Cause.** The stripe goes on while two have room. The third's checkpoint then never ends, its log fills, and the truncation never reaches it.

**Fix.** A follower whose checkpoint has no room tells the leader how many pages of the stripe it has. Once the leader has a ninth fewer, and the third mirror is fit and as far on, the leader sends a copy. A wipe abandons
a checkpoint that waits for room, and makes its holes before it writes anything new.

| Weighed | Why not |
|---|---|
| Go by the smallest disk | One full follower would stop every writer, which mirrors are there to prevent |
| Let the follower try a copy now and then | It would give up its log for what cannot fit, or for a disk that somebody else has filled for a minute |
| Count the free space too | Room that has just come back would look like a reason to copy |
| Apply the truncation in memory, and checkpoint after it | The log, which is full, must have every entry since the last checkpoint |

**Test.** `test_smallest_mirror_stays_full_for_good`, which now also kills another mirror afterwards. `Strain.SmallestMirrorStaysFullForGood` also sees that no copy begins before the truncation.

**Cost.** One more sync for each wipe. A leader sends at most one such copy a minute, and [an offer that is not taken does not count](declined-refill-leaves-follower-full.md). The first version [could lose rows](refill-wipes-second-copy-of-acknowledged-rows.md), and [misjudged files of several stripes](full-follower-of-two-stripes-never-refilled.md). With `--memory` a log that is in its first lap can
be what lacks the room, and that still needs an operator.
