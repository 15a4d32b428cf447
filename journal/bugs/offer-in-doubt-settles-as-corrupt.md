# offer-in-doubt-settles-as-corrupt

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** A holder died while it committed offered rows, and three more crashed while their sender was paused. The rows ended `unknown` with `corrupt`, though nothing was damaged or dropped.

**Cause.** Their intended position lay inside a later row. With the cut forgotten, that was taken for a damaged header.

**Fix.** As for [settle-calls-restored-column-corrupt](settle-calls-restored-column-corrupt.md).

**Test.** `Doubts.OfferInDoubtSettlesAsCorrupt`.

**Cost.** See [tokens.md](../tokens.md).
