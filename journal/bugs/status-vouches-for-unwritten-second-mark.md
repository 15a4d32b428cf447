# status-vouches-for-unwritten-second-mark

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** The state folder's disk was full as a server started, and had room a moment later. The server kept no second mark for its whole run, while `status` said `apart`. A snapshot of the region's disk was then served without five confirmed rows.

**Cause.** `status` asked only whether the folder could be written, and a server tried to make its marks only as it started.

**Fix.** A server tries again at its flushes, at most ten times a second, and reports on the mark that it really has open. Peers already tried at each visit, and by path `status` now says `not_kept` while that disk is full.

**Test.** `test_status_vouches_for_unwritten_second_mark`, by path and served.

**Cost.** Two `fstat` calls in each 100 ms of writing. By path, a full disk is reported even if the mark was made before it filled.
