# cluster-retires-old-mirror

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Under `fablock cluster`, a mirror with an older file stopped as if it had been replaced, and the others waited for it.

**Cause.** The command picks new ports at each start, and a new address counted as a move.

**Fix.** Its mirrors have one place, whatever their ports.

**Test.** `test_cluster_retires_old_mirror` in `tests/bugs/test_mirror_files.py`.

**Cost.** None.
