# second-tables-guard-stops-expiry

State: fixed. One of this round's fixes brought it.

**Who found it.** A model that tested every interface.

**How it showed.** A program appended to a column with a limit, while it held a guard of a newer `Table`. The older table's timekeeper never worked again. If that was the only peer, no row of the region expired.

**Cause.** Such an append takes its lock in the guard's life, which it borrows. The append told its own table's timekeeper to work for the life of its lock. The borrowed life was the newer, so the timekeeper refused its own from then on.

**Fix.** Nobody tells the timekeeper a life any more. Callers only start its thread, which asks its own peer for the present life in each round. That deletes the timekeeper's copy of the life, its serial and its mutex. No other weak pointer is made from a borrowed life.

**Test.** `test_second_tables_guard_stops_expiry`.

**Cost.** The timekeeper takes its peer's mutex once in each round.

**What else was weighed.** The timekeeper could have passed over lives of other peers. That adds a special case, and a brief program's rows would then get no time.
