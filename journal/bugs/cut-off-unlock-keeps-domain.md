# cut-off-unlock-keeps-domain

State: open.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A peer held a domain on each of two stripes, and was cut off from one. If it did nothing it was revoked. If it tried to unlock there, the domain stayed held for as long as the cut lasted. The release has it too.

**Cause.** `LockTable::owe` clears `held`, so `stake_in` takes an owed release for a mere call, which is spared.

**Test.** `test_cut_off_unlock_keeps_domain`, an expected failure. It was found too late in its stage for a fix to be tested, and none was tried.
