# old-restore-closes-upgraded-region

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** The last release's `fablock restore URL` was pointed at an upgraded region. It failed for the format's version, but had by then revoked everybody and closed the stripe.

**Cause.** That program goes on when it cannot read the region, and its requests are the same as a new one's.

**Fix.** A client says in `attach` that it knows format 3. Stripe 0, which every program greets first, refuses a restore or a format that does not, if the region's header has that format. Refusing every old program would
have refused those that are right, while the servers are new and the region is not yet.

**Test.** `test_old_restore_closes_upgraded_region` sends the old program's greeting. The release's own command was also run against both formats.

**Cost.** A spare byte of `attach`.
