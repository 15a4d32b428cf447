# refused-transaction-spoils-draft

State: fixed.

**Who found it.** The model that fixed [refused-append-all-fills-disk](refused-append-all-fills-disk.md), by reading, and then in the simulator.

**How it showed.** A guard had an uncommitted `Draft`. A transaction with rows for that column met a full disk, and ended `not_committed`. The draft's commit then said `committed`, and reading the column failed.

**Cause.** Both write past the tail. A draft knows that it was overwritten by a count of such writes, and a transaction raised it only after its last store.

**Fix.** It raises the count before its first store, as a draft does. The old draft's commit is refused with `invalid_argument`.

**Test.** `RoomForOneRow.RefusedTransactionSpoilsDraft`.

**Cost.** None.
