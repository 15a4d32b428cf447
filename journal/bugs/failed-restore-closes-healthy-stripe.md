# failed-restore-closes-healthy-stripe

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Two mirrors of stripe 1 had lost their files, and said to run `fablock restore`. That failed for want of `--above`, but had closed healthy stripe 0, and putting a lost disk back no longer helped.

**Cause.** A restore rehearses only on a region that it can read. Otherwise it asks the notes once it has begun.

**Fix.** No mirror's note ever counts, so a restore of mirrors that it cannot rehearse asks for `--above` first. The mirrors' message now names it. Lone servers that are out of service and have also lost their notes still hear of it only after the restore
has begun: the table's id, which the notes go by, may be on the stripe that cannot be read.

**Test.** `test_failed_restore_closes_healthy_stripe`.

**Cost.** That message cannot say how high the epochs in the region are.
