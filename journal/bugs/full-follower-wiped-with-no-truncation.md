# full-follower-wiped-with-no-truncation

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors.

**How it showed.** Another program filled the largest of three disks. Its mirror gave up its log for a copy that could not fit.

**Cause, fix and cost.** Those of [full-follower-of-two-stripes-never-refilled](full-follower-of-two-stripes-never-refilled.md).

**Test.** That one's, and the first half of `Strain.SmallestMirrorStaysFullForGood`. Only the finder's script has this layout of disks.
