# token-lost-after-truncation

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `settle` failed with `truncated` for a dropped row once three more holders had crashed. The first release could answer until new rows had overwritten the place.

**Cause.** That of [submitted-row-ends-unknown](submitted-row-ends-unknown.md).

**Fix.** See [tokens.md](../tokens.md).

**Test.** `Cuts.TokenLostAfterTruncation`, and `Cuts.AnOwnerMayDieAtEveryStepOfSpillingOne`.

**Cost.** The same.
