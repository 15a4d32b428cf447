# old-snapshot-loses-grown-domain

State: fixed.

Found by a model that followed the operator's recipes, as a lead about columns. The plain bytes were shown later, with the real release of format 2.

**How it showed.** A stripe's file was copied under format 2. After the upgrade a domain grew, and moved. That stripe went back to the copy, and was restored. The domain read as zeros, although the copy had its bytes, and no loss was named.
A column is named as damaged, and its rows are saved.

**Cause.** Stripe 0 knows only the new extent. Format 3 keeps a copy of the extent on the domain's own stripe for this very case, and format 2 did not.

**Fix.** The restore names the domain if its lines say that bytes were written, have the fingerprint of another extent, and its own is all zeros. The fingerprint alone would not do, since a growth that went well leaves it stale too.

That left the bytes lost, and nothing was named if the copy had other bytes where the domain now lay. The fingerprint is a hash of an address and a size, so only a search of both would give the old extent back, and that was not built.
Instead [the restore stops](../accepting-losses.md), with the snapshot untouched, until it is given `--accept-loss`. The old extent's bytes are pages that no domain accounts for, so they stop it even where no line tells of them.

**Tests.** `OldStripe.NamesADomainThatHasGrownSince`, `OldStripe.ForeseesTheLossOfAGrownDomainAndLeavesItsBytes` and `OldStripe.ForeseesTheLossOfBytesThatNoLineAccountsFor`.
