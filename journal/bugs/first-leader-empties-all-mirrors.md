# first-leader-empties-all-mirrors

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** At a first start from three files, the leader wiped one follower, lost its connection to it, and wiped the other. Then its own disk
was lost. One seed of the search showed it.

**Cause.** `Leader::may_wipe` allowed a wipe whenever the third mirror was out of reach, since that is how a dead one looks.

**Fix.** A mirror that is out of reach counts as it was last seen. One that was told to wipe counts as empty until it acknowledges an entry. The flag
used to last for the whole term, which would now have held up a copy for good.

**Test.** `Losses.FirstLeaderEmptiesAllMirrors` in `tests/mirror/losses_test.cpp` scripts the steps, since any change of timing hides the seed.

**Cost.** A follower that needs a copy waits while the third is both empty and away.
