# bound-append-gives-up

State: fixed. It was never released.

Found by a test of mirrors, which failed about one run in 20.

**How it shows.** A process held a guard through one `Table`, and appended through another with no deadline. If the server was silent for 2 s at the wrong moment, the append gave `unavailable`.

**Cause.** The append asks whether the guard's table still has access, and gave that question 2 s whatever its own deadline. The limit is there because the append holds its column's lock, and the other table alone may be cut off.

**Fix.** After those 2 s, a call with no deadline waits until the server answers its own table, and then asks once more.

**Test.** `SecondTable.WaitsForASilentServerIfItHasNoDeadline`.
