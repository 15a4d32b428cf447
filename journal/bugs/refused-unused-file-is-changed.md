# refused-unused-file-is-changed

State: open.

Found by a model that checked the operator's promises in the last check.

**How it showed.** A lone server was started on an unused copy of its file. It refused every client, rightly, but had lengthened the file by its own areas, though it is to change nothing on a file that it refuses. No row is lost.

**Cause.** `StripeFile` gives an unused file its areas before the store reads them and asks the marks. A server that has refused a file must still take a restore through its URL, and that needs the areas.

**A fix to try.** Nothing was built. Ask the marks before `adopt()`, and keep the areas in memory until a restore begins. To exit instead would take the restore through a URL away.

**Test.** `test_refused_unused_file_is_changed`, an expected failure.
