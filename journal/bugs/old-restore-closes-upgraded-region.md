# old-restore-closes-upgraded-region

State: open.

Found by a model that tested the upgrade and old disks.

**How it showed.** The last release's `fablock restore URL` was pointed at an upgraded region. It failed for the format's version, but had by then revoked everybody and closed the stripe.

**Cause.** That program goes on when it cannot read the region, and its requests are the same as a new one's.

**Fix.** None. A server does not know the region's format. It could refuse every old program's restore, by a new value in `attach`, but that would refuse those that are right during an upgrade too. Nothing is lost, and a restore by the new program opens the stripe.

**Test.** None, since it needs the old program.

**Cost.** Every domain is dirty afterwards.
