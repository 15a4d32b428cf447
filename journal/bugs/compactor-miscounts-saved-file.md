# compactor-miscounts-saved-file

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** A file that began with a byte-order mark went in through `append --lines`. Both compactors counted its first row under a name that only looked like `pens`.

**Cause.** A row is bytes, so the mark is kept, and the examples read it as part of a name.

**Fix.** They drop the mark.

**Test.** `test_compactor_miscounts_saved_file`, in both languages.

**Cost.** None.
