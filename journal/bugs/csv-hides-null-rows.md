# csv-hides-null-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `fablock cat` printed a null in a dataset's only column as a blank line. `csv.DictReader`, pandas and pyarrow skip those, so five rows read back as three.

**Cause.** A null is an empty field, and with one column that is an empty line.

**Fix.** With one column it is printed as `""`, as Python's own writer does.

**Test.** `test_csv_hides_null_rows` in `tests/bugs/test_values.py`.

**Cost.** In one column of text, CSV no longer tells a null from an empty text. `--json` does.
