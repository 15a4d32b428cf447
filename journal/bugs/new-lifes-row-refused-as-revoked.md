# new-lifes-row-refused-as-revoked

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** Under repeated revocations a row was refused as `revoked`, though its thread's guard went on to write and unlock.

**Cause.** A visit asked for the present life, stalled, and then refused every row that was tied to any other, even to a newer one. A visit that had found no life refused them all.

**Fix.** A visit notes the last job's serial before it asks, and judges only jobs up to that one. Their lives began before it asked. Comparing the lives themselves does not work, since a peer may rejoin in another seat.

**Test.** `Refusals.NewLifesRowRefusedAsRevoked`, which holds a visit at a mark.

**Cost.** None.
