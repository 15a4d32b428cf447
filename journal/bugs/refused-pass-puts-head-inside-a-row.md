# refused-pass-puts-head-inside-a-row

State: fixed.

**Who found it.** A model that reviewed the design.

**How it showed.** A nearly full disk made a steward refuse one pass. A lap later it moved the head into the middle of a row, and reads gave `corrupt`.

**Cause.** The steward noted where rows would start while it judged a pass, and kept the notes when the pass was refused. It also made that pass's drops.

**Fix.** While a pass is judged, a drop is only a plan. Starts are noted in `write_commit`, which also checks that they end at the column's tail. A refused pass drops
nothing.

**Test.** `StewardsDropsOnAFullDisk.RefusedPassPutsHeadInsideARow`.

**Cost.** The steward goes through the sizes of a kept column's rows up to three more times.
