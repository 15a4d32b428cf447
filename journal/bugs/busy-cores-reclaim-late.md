# busy-cores-reclaim-late

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** With six busy programs on each core the sweeping thread waited for a core, and a reader with no seat waited for it.

**Cause.** As in [lone-survivor-reclaims-late](lone-survivor-reclaims-late.md).

**Fix.** The same. Readers then got through in 2 to 44 ms, in seven trials. The sweep itself is no faster on busy cores.

**Test.** `PeekRace.BusyCoresReclaimLate` puts the writer's last write and its revocation at every step of a reader, on memory and over a network.

**Cost.** The same.
