# cut-off-unlock-keeps-domain

State: fixed.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A peer held a domain on each of two stripes, and was cut off from one. If it did nothing it was revoked. If it tried to unlock there, the domain stayed held for as long as the cut lasted. The release has it too.

**Cause.** `LockTable::owe` clears `held`, so `stake_in` takes an owed release for a mere call, which is spared.

**Fix.** A release that has yet to finish makes the life need its stripe. See [One silent stripe](../silent-stripes.md).

**Test.** `test_cut_off_unlock_keeps_domain` and `LostStripe.CutOffUnlockKeepsDomain`.

**Cost.** The peer loses its other locks after its lease, as it would have without the unlock.
