# killed-steward-condemns-sound-column

State: fixed.

**Found by** a long search, in `swarm/direct/52000326/2/1000`, and within the same half hour by a model that tested the core on real processes.

**How it showed.** After a start, a steward was killed in its first pass over a column that an earlier term had taken. No disk had failed. But from then on the column gave `corrupt` to everybody: "the record is older than its rows".

**Cause.** A term that finds a column delegated holds it under a new epoch, which the record shows only with the first commit. That epoch could be the clock's floor, far above the record's. The dead steward left a row of that epoch past the tail,
and its successor let go at the record's next epoch. A row of an epoch that the record has never reached is just what [a lost write](power-loss-halves-row-for-two-columns.md) leaves, so the next owner condemned the column.

**Fix.** A term keeps a delegated column only under the very next epoch, which letting go uses up too. If the floor is higher, it lets go and takes the column anew, and that writes the record before any row.

**What we did not do.** The obvious fix writes the raised record at once. But that write has no journal behind it, so nobody would mend it if it were torn, and a second tear on top of it reads as damage. Letting go and taking are steps that the model already covers.

**Cost.** Once after each start, each column that was left delegated takes about five more round trips before its first row.

**What is left.** A release may have left such a row already. If nobody has appended to the column since, it is still taken for a lost write, and `fablock restore` cures that.

**Test.** `StewardCrash.KilledStewardCondemnsSoundColumn` kills the steward at every step.
