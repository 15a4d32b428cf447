# pipeline-example-misreads-log

State: fixed.

Found by a model that went by public bug reports on other systems.

**How it showed.** The example's C++ worker stored 12.50 as 12. A blank line ended both workers at every start. A rotated log was read from the old offset, so its first sales were passed over.

**Cause.** Neither worker checked a whole line, and a source was named by its file alone.

**Fix.** Both workers take only three whole numbers, and pass over blank lines, carriage returns and a byte order mark. A source is named by the file and its first sale. A running worker finishes a renamed file before it opens the new one, and drops a burst that it read while the file was being written anew.

**What else was considered.** Comparing the offset with the file's size misses a new log that has already grown past it. The inode misses a log that is truncated in place.

**Test.** `test_pipeline_example_misreads_log` and the two tests after it, in both languages.

**Cost.** The example's sources have new names. A log that is rotated while its worker is down and behind keeps its last sales, and the manual says so.
