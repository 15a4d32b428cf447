# held-columns-delay-others-expiry

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A process held 1,500 columns that had expired rows. A row of a free column with a limit of 2 s stayed for 32 s.

**Cause.** The timekeeper waited 20 ms for each held column in turn.

**Fix.** It only tries a lock that has not changed hands since the last round.

**Test.** `Timekeepers.HeldColumnsDelayOthersExpiry`.

**Cost.** None was measured.

**What else was tried.** Our first version went by the record's `owned`, and changed nothing, since a holder need not write its record.
