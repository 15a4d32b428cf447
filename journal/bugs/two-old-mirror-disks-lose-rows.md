# two-old-mirror-disks-lose-rows

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** One mirror was down while rows were acknowledged. The other two came back on older snapshots of their folders, and the stripe
granted an epoch again.

**Cause.** The third mirror knew of starts that both had forgotten. They took that only as a reason to start again with a higher number.

**Fix.** A mirror that has forgotten a start counts as lost until it is whole, and two lost mirrors close the stripe. [Founding, and the loss of two
disks](../founding-and-losses.md) has the details, and the proof that some snapshots cannot be noticed: those taken with the marks, and after the last
start that the third took part in.

**Test.** `Losses.TwoOldMirrorDisksLoseRows` in `tests/mirror/losses_test.cpp`, and `fablock-mirror-search --losses`.

**Cost.** A start takes one more exchange of reports. Two old disks need a restore even if the third has everything.

**The proof, checked again.** It needs every start, mark and hard state on the two to have gone back, and the third to have heard nothing later. Recording more on the third cannot help: it was away when the lost writes were made.
Making the two wait for it would, and would end the promise that any one may die. [Clients remember](../clients-remember.md) what they saw, and one that returns stops the stripe.
