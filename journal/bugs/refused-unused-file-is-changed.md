# refused-unused-file-is-changed

State: open.

Found by a model that checked the operator's promises in the last check.

**How it showed.** A lone server was started on an unused copy of its file. It refused every client, rightly, but had lengthened the file by its own areas, though it is to change nothing on a file that it refuses. No row is lost.

**Cause.** Not traced.

**What was tried.** Nothing: it was found in the last minutes.

**Test.** `test_refused_unused_file_is_changed`, an expected failure.
