# old-snapshot-loses-grown-domain

State: partly fixed.

Found by a model that followed the operator's recipes, as a lead about columns. The plain bytes were shown later, with the real release of format 2.

**How it showed.** A stripe's file was copied under format 2. After the upgrade a domain grew, and moved. That stripe went back to the copy, and was restored. The domain read as zeros, although the copy had its bytes, and no loss was named.
A column is named as damaged, and its rows are saved.

**Cause.** Stripe 0 knows only the new extent. Format 3 keeps a copy of the extent on the domain's own stripe for this very case, and format 2 did not.

**Fix.** The restore names the domain if its lines say that bytes were written, have the fingerprint of another extent, and its own is all zeros. The fingerprint alone would not do, since a growth that went well leaves it stale too.

**What is left.** The bytes are still lost. The fingerprint is a hash of an address and a size in bytes, so only a search of both would give the old extent back, and that was not built. Nothing is named if the copy has other bytes where the domain now lies.

**Tests.** `OldStripe.NamesADomainThatHasGrownSince`, which failed before, and the expected failure `OldStripe.OldSnapshotLosesGrownDomain`.
