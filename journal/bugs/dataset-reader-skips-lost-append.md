# dataset-reader-skips-lost-append

State: fixed.

Found by a model that tested restores.

**How it showed.** A restore took a damaged append out of the middle of a dataset. A reader whose next row was the first of those passed over them, and was not told `truncated`.

**Cause.** Any start at the end of a run of stored rows was accepted, since a restore's empty jump begins there too.

**Fix.** A jump ends at a multiple of 2^39. So if the next stored row has any other number, rows were taken out, and the start is refused.

**The last append.** Its gap ran into the jump, and looked like one. A restore that takes out the last rows now numbers the next from one past the multiple, and so does every later restore until a row comes. A list of losses in the
line of heads was the other way, but it has room for only four. The test is `test_dataset_reader_skips_lost_last_append`.

**Test.** `test_dataset_reader_skips_lost_append` in `tests/bugs/test_dataset_rows.py`.

**Cost.** One search of the blocks, for a snapshot that starts before a restore.
