# failed-mirror-start-spoils-file

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A lone server of two stripes was restarted as a mirror, and the second port was taken. The file could never be served alone again.

**Cause.** Mirrors started each stripe before they bound the next one's port. Lone servers already bound all first.

**Fix.** Both use `Server::start_all`.

**Test.** `test_failed_mirror_start_spoils_file` in `tests/bugs/test_mirror_files.py`.

**Cost.** None.
