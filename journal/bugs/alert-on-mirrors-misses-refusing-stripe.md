# alert-on-mirrors-misses-refusing-stripe

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** After two mirrors had lost their files, the stripe refused everyone. All three had `fablock_mirror_up` 1, and the series of the other alerts were absent, so none of the manual's alerts fired.

**Cause.** The metric went only by each mirror's role. No page named `fablock_stripe_up`.

**Fix.** If a stripe is not served though all three run, it is 0 for all three. So the alert holds whenever a stripe is down, and still names the missing mirror if there is one. The page names both series.

**Test.** `test_alert_on_mirrors_misses_refusing_stripe`.

**Cost.** A look that falls in an election shows 0 for all three, as it does for the stripe.
