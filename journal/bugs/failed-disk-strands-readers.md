# failed-disk-strands-readers

State: open.

Found by a model that recorded the core's calls in the last check. The release has it too.

**How it showed.** A lone server failed a write, and was restarted as its message asked. Tables went on, but every reader with no seat that had been open gave `refused` for good, with the old message. Opening it again helps.

**Cause.** A refusal ends a fabric. A peer gets a new one with its next life, and such a reader never does.

**What was tried.** Nothing: it was found in the last minutes. A reader could attach anew at its next call, but must still refuse an old disk.

**Test.** `test_failed_disk_strands_readers`, an expected failure.
