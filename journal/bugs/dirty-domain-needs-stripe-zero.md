# dirty-domain-needs-stripe-zero

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** While stripe 0 was out, no dirty column of stripe 1 could be locked. By default a column stays dirty for good after one crash.

**Cause.** Every dirty grant asked the catalogue whether its last owner had been deleting the domain.

**Fix.** It asks only if the record also says *cut short*, which the first row after a crash ends. A deletion that is in doubt now sets that too.

**Test.** `SilentCall.DirtyDomainNeedsStripeZero`.

**Cost.** None. The first locks after a crash still need stripe 0, until a row is appended or the notice is cleared.
