# cat-prints-a-lone-null-as-empty

State: open.

Found while writing [`import`](../import-and-export.md#what-csv-cannot-say).

**How it shows.** `fablock cat` prints one column of text or bytes. A null and an empty value both come out as `""`, so `import` reads the null as empty.

**Cause.** A null is an empty field, which alone makes a blank line. Most readers take that for no row, so `cat` quotes it.

**What was weighed.** A blank line would lose the whole row in those readers. To refuse would break released scripts. `export` is new, so it refuses, and has `--null`.

**Test.** `test_cat_tells_a_lone_columns_null_from_empty_text`, an expected failure.
