# remade-dataset-skips-rows

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** A dataset was removed and made again, which is the only way to change its schema. A consumer came back with its cursor of 100, and silently missed the first 100 new rows.

**Cause.** Every dataset numbered its rows from 0. A column's positions go on from those of the deleted ones.

**Fix.** Rows start at the domain's origin, and a deletion raises the floor past the last row. See [row-numbers.md](../row-numbers.md).

**Test.** `test_remade_dataset_skips_rows` in `tests/bugs/test_dataset_rows.py`.

**Cost.** A dataset that is made after any removal or restore no longer starts at 0. One bit of format 3.
