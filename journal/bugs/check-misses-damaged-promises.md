# check-misses-damaged-promises

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A bit flipped in the list of promises that a dead writer had left. `check` said ok, and every append failed with `corrupt`.

**Cause.** `check` read a column's rows and its redo, but not that list.

**Fix.** It calls the repair's own `read_promises`. It also takes no short cut through a column that was cut short, which may have a promised row past its tail.

**Test.** `Check.CheckMissesDamagedPromises`.

**Cost.** None.
