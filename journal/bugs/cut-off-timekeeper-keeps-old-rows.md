# cut-off-timekeeper-keeps-old-rows

State: fixed.

**Who found it.** A model that went by public bug reports on other systems.

**How it showed.** The timekeeper alone lost its way to a stripe other than 0. That stripe's rows never expired.

**Cause.** Nothing revoked it, and it never gave up the job.

**Fix.** It shows its handicap, a peer that reaches more stripes bids, and it then resigns. See [fitter-timekeepers.md](../fitter-timekeepers.md).

**Test.** `test_cut_off_timekeeper_keeps_old_rows`.

**Cost.** One more line is read with the clock. If every peer lacks a different stripe, one stripe still goes without.
