# aio-row-behind-schema-look-is-read-late

State: fixed.

**Who found it.** A model that tried to break the fixes of datasets.

**How it showed.** A started `aio.append` with another program's added column was passed by a later `submit` and by a flush, and stored its dict's later values.

**Cause.** While a task looked at the schema, the row had neither been read nor taken its place.

**Fix.** That part of the fix of [added-columns-first-row-ignores-deadline](added-columns-first-row-ignores-deadline.md) was undone. No release had it.

**Test.** `test_aio_row_behind_schema_look_is_read_late`.

**Cost.** The look blocks the loop again.
