# second-return-reuses-positions

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Two backups were restored in turn on different machines, each with a true `--above`. The second used the first's positions again.

**Cause.** Earlier restores were counted by whole margins above this backup's epoch. The first had started from a lower one, and so fell just short of a margin.

**Fix.** They are counted from epoch 0, so that the positions are at least a function of the epochs. Rounding up was suggested, and would pass this case. But a restore could then make two jumps for one margin, which the next could not count.

**Test.** `test_second_return_reuses_positions` in `tests/bugs/test_restore_notes.py`.

**Cost.** None.
