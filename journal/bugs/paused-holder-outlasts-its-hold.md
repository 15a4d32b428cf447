# paused-holder-outlasts-its-hold

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A peer with a long lease was paused while it had a held snapshot. The hold outlasted its time, and writers got `column_full`.

**Cause.** Only the holder's own process ended a hold.

**Fix.** The hold's line has its holder's kernel, its end by that kernel's clock, and its length. A peer of another host counts the length from when it first sees
the line, so a hold never ends early.

**Test.** `test_paused_holder_outlasts_its_hold`, and `RetainedDatasets.PausedHolderOutlastsItsHold` for both kinds of host.

**Cost.** Programs of other hosts that each live for less than the hold still wait for the lease.

**What else was tried.** The region's clock was proposed for the end. But it runs only where a limit is set, and the paused holder may be its keeper.
