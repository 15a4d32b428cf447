# cut-commit-stops-other-stripes

State: open.

Found by the model that fixed the deadlines.

**How it showed.** A stripe fell silent in the middle of an `append_all` to it and to a healthy one. The call gave up, and that peer's calls on the healthy
stripe then timed out until the other was back.

**Cause.** The healthy column's release must not overtake the commit. It is held back on a stream that all the peer's threads share.

**Not fixed yet.** It needs a queue of its own for held-back writes, and every later access to those lines ordered behind it.

**Test.** `SilentCall.CutCommitStopsOtherStripes`, an expected failure.
