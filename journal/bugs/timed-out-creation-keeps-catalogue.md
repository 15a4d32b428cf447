# timed-out-creation-keeps-catalogue

State: fixed.

Found by a model that tested the fixes of deadlines and rows.

**How it showed.** A creation that was dealt to a paused stripe timed out, but the catalogue stayed locked for the whole outage. So did a holder's growth.

**Cause.** It had queued writes for that stripe, and the catalogue's release waits behind them.

**Fix.** Both first read a line of each stripe that they will write, and so give up having written nothing.

**Test.** `SilentCall.TimedOutCreationKeepsCatalogue`.

**Cost.** One more round trip, for a creation only if it touches another stripe than 0. A stripe that falls silent after that read is
[cut-commit-stops-other-stripes](cut-commit-stops-other-stripes.md), and a creation with no deadline still waits under the catalogue's lock.
