# added-column-outgrows-csv-header

State: fixed.

**Who found it.** It was among the known issues, with no record of its finder.

**How it showed.** `cat --follow` had printed the header `user`. After a column was added, it printed the line `2,30`.

**Cause.** The header is printed once, while each later row had every column that existed by then.

**Fix.** CSV keeps to the header's columns, and each new column is named once on standard error.

**Test.** `test_added_column_outgrows_csv_header`.

**Cost.** The new values need another `cat`, or `--json`.

**What else was tried.** Stopping with an error would break the promise that readers go on.
