# keep-stalls-expiry-in-large-region

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** With 262,144 domains at 4 ms, one `keep()` stopped all expiry for 15 s.

**Cause.** The timekeeper listed the whole catalogue before it marked or dropped anything.

**Fix.** The search takes one round's time, and goes on in the next round.

**Test.** `Timekeepers.KeepStallsExpiryInLargeRegion`.

**Cost.** A new limit, or a new timekeeper, still waits until the search reaches the column.
