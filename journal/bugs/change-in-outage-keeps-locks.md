# change-in-outage-keeps-locks

State: partly fixed.

Found by the [table of calls](../table-of-calls.md).

**How it showed.** A `grow`, `remove` or `truncate_all` with no deadline met an outage of stripe 0. It kept its locks on a healthy stripe until the outage ended. If the domain's own stripe fell silent, a growth or removal kept the catalogue.

**Cause.** These calls take their domains and then the catalogue, and see every step through to their deadline.

**Fix.** Once they have their domains they ask stripe 0 something. If it is silent, they unlock and wait outside. A plan that meets a silent stripe gives the catalogue back, and so does a growth's copy. See [Waiting with no lock](../waiting-with-no-lock.md).

**The rest.** The outage could begin after that question, while the call queued for the catalogue or held it. Such a call now waits in that queue for 2 s at a time, and asks in between whether the server answers. Its plan gives up after a failover's
time, and so does the release of a catalogue that it has not changed, which the sweeper then finishes. All of that ends as a timeout, whose way out the calls with a deadline had already. The call gives its domains back, and starts again while it has time.

Our first idea was to run the whole call under a short deadline, again and again. That would also cut short a commit, which a call with no deadline must see through. From the commit on the locks are kept, since only the silent stripe can say what happened.

**Tests.** `EveryCall.SilentOtherStripe`, `Outages.ChangesOfTheCatalogueWaitForStripeZeroWithNoLock` and `Outages.AnAbandonedGrowthNeverOverwritesTheNextDomain`.

**Cost.** One more round trip for these calls on a stripe other than 0. A growth whose copy meets 2 s of silence starts again. Behind a long holder of the catalogue, such a call is out of its queue for a few round trips in every 2 s.

**A test of the fix.** A model that had not written it checked about 6,000 changes and appends against a model, with servers paused, killed and cut off, and found nothing wrong. These calls all ended at round trips of 2 to 700 ms.
It found what the fix had left: [change-across-stripes-keeps-locks-in-outage](change-across-stripes-keeps-locks-in-outage.md). It ran no mirrors and no stewards.
