# csv-hides-blank-rows

State: fixed.

Found by a model that followed up others' leads.

**How it showed.** A text of only spaces or tabs was printed bare. With one column, pandas skipped those lines.

**Cause.** Only empty texts, and those with a comma, a quote or a line end, were quoted.

**Fix.** Blank texts are quoted too. pandas then read all five rows.

**Test.** `test_csv_hides_blank_rows` in `tests/bugs/test_values.py`.

**Cost.** None.
