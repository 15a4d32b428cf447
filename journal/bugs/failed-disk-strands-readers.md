# failed-disk-strands-readers

State: fixed.

Found by a model that recorded the core's calls in the last check. The release has it too.

**How it showed.** A lone server failed a write, and was restarted as its message asked. Tables went on, but every reader with no seat that had been open gave `refused` for good, with the old message. Opening it again helps.

**Cause.** A refusal ends a fabric. A peer gets a new one with its next life, and such a reader never does.

**Fix.** A refusal ends a writer's links because later writes may rest on the refused one. A reader has none, so now only its queued requests fail. Its next call attaches again and shows the furthest position that it has seen, so an old disk still refuses it.
Having stripe 0 redirect, as the others do, would have mended only this one refusal.

**Test.** `test_failed_disk_strands_readers`.

**Cost.** Each call of a reader that is refused makes a connection.
