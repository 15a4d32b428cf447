# added-column-makes-retention-drop-all

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A column of 3 KiB was added to a dataset with 12,000 small rows in its log. Retention dropped over 300,000 rows, with 3 MB of values against a limit of
8 MiB. With no limit, writers got `column_full`.

**Cause.** The log's rows were packed with nulls of the new column's full width. The same happened to every later row and batch of a program that had read the new schema
and did not use it.

**Fix.** A block ends at the last added column for which it has a value, which the format always allowed. Loose rows that lack a column get a block of their own if their
nulls would take over 1 KiB. Batches are cut to their last column with a value too.

**Test.** `test_added_column_makes_retention_drop_all`, for old rows before and after the column, in a batch, and mixed with new ones.

**Cost.** Writers of both kinds that take turns make smaller blocks, which are slower to scan.

**What else was tried.** A block cannot leave out a column in the middle without a new format. So rows with a value in a later added column still have nulls of full width
in an earlier one, as the manual says.
