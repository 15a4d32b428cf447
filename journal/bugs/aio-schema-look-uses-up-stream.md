# aio-schema-look-uses-up-stream

State: fixed.

**Who found it.** A model that tried to break the fixes of datasets.

**How it showed.** `aio.append` of a DuckDB query over a stream, with a column that another program had added, got a receipt and stored nothing.

**Cause.** The first try took the stream and then gave way to a look at the schema. The second asked for the stream again, and got an empty one.

**Fix.** That part of the fix of [added-columns-first-row-ignores-deadline](added-columns-first-row-ignores-deadline.md) was undone. No release had it.

**Test.** `test_aio_schema_look_uses_up_stream`.

**Cost.** The look blocks the loop again.
