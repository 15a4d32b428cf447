# tuple-goes-to-anothers-added-column

State: fixed.

**Who found it.** A model that followed up the other testers' leads.

**How it showed.** Two programs each added a string column and appended a tuple that ended with its value. The second one's e-mail addresses were stored in `country`.

**Cause.** A short row went by the dataset's order of columns, which depends on which program started first.

**Fix.** A handle remembers the added columns that its program named, in its schema or to `add_column`. A row that has no more values than those goes by that order. A
longer row goes by the dataset's, as before.

**Test.** `test_tuple_goes_to_anothers_added_column` and `AddedColumns.TupleGoesToAnothersAddedColumn`.

**Cost.** A program that adds a later column, and gives short tuples for an earlier added one that it never names, must now name that one first.

**What else was tried.** Refusing such rows was the other choice. It would have stopped a program that follows the manual, for what another program did.
