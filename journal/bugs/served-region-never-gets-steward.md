# served-region-never-gets-steward

State: fixed.

**Who found it.** A model that tested the lock and the stewards.

**How it showed.** Workers that had stewards by path were ended, and the file was then served. No steward ever got the office, so rows waited for ever.

**Cause.** It is that of [flipped-term-gives-two-stewards](flipped-term-gives-two-stewards.md). The taker raised another office's steward's flag, took it for a rival's,
and gave way to itself.

**Fix.** Each old term is closed by a life of its own office's seat.

**Test.** `OtherOffices.ServedRegionNeverGetsSteward`.

**Cost.** The first steward waits out the leases of the old ones, side by side.
