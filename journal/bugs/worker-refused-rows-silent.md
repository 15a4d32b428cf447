# worker-refused-rows-silent

State: fixed.

Found by a model that tested the flush at a worker's end.

**How it showed.** A worker opened a `Table`, submitted ten rows and returned. A full column refused three, and nothing said so.

**Cause.** The close told only of losses whose `Submission` nobody held at the moment of the loss. `submit` itself holds it while it commits on the calling thread, and so does a list that is later dropped unread.

**Fix.** A loss counts until a flush has reported it or its receipt has been read, whoever holds what. A program that reads a receipt only after the close gets a line that it did not need.

**Test.** `Flushes.ACloseCountsTheLossesThatNobodyHasHeardOf`.

The fix at first made a Python close tell of the same row twice, by its warning and on standard error, which `test_close_waits_twice_and_drops_ctrl_c` caught. A close now says nothing more if its flush has given up on every row that is left.
