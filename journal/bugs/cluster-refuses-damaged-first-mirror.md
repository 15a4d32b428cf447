# cluster-refuses-damaged-first-mirror

State: fixed.

**Found by** a model that tested the operator's tools.

**How it showed.** With the first of three files emptied, `fablock cluster` exited with 65 and advised a format.

**Cause.** It read the label of the first file that existed.

**Fix.** It reads that of the first file that needs no filling.

**Test.** `test_cluster_refuses_damaged_first_mirror` in `tests/bugs/test_cluster_command.py`.

**Cost.** None.
