# unsettled-stripe-keeps-changes-domain-locked

State: fixed.

**Who found it.** A model that read the catalogue's code. It stood among the leads, and the simulator showed it at the first try.

**How it showed.** A creator was cut off from a stripe, and left it [unsettled](../waiting-with-no-lock.md#writes-that-are-on-their-way). Another peer's `grow` or `remove` of a domain there then kept that domain locked until the creator was back or revoked. Meanwhile `check` passed a catalogue in which a domain could not be found by its name.

**Cause.** Such a change gave its domains back only if stripe 0 was silent. Otherwise it tried the catalogue again and again under them. `check` treated an unsettled stripe like a change in progress, though that state lasts until the next change there.

**Fix.** A change that may give up in an outage does so after every try that a stripe was not ready for, and queues for its domains again. `check` passes over only the free lists of the unsettled stripes.

**Tests.** `Outages.UnsettledStripeKeepsChangesDomainLocked` and `Outages.UnsettledStripeHidesDamageFromCheck`.

**Cost.** None was measured. The change still rests for 50 ms between its tries with its domains held, so each waiter gets one turn in that time, and a `try_lock` will mostly fail. `guard.grow` keeps its guard, as it must.
