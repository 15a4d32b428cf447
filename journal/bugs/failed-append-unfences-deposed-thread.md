# failed-append-unfences-deposed-thread

State: fixed.

Found by a model that tested guards, ties and deadlines.

**How it showed.** A leader was paused past its lease. Its `guard.append()` gave `UnknownOutcome`, and it kept the token to settle later. Still inside its `with` block, its `truncate_all()` then erased the next leader's confirmed row, and the block ended with no error.

**Cause.** A commit that is cut short gives its guards up, so that the next owners can work out what happened. `Draft` did so after a revocation too. A thread is fenced only while it has its dead guard. `Transaction` already made that exception.

**Fix.** After a revocation `Draft` keeps the guards, which hold nothing up.

**Test.** `test_failed_append_unfences_deposed_thread`, for both kinds of commit. The append fails it without the fix.

**Cost.** A program that goes on after such a receipt must unlock its guard before it appends elsewhere, as after any other revocation.

**What failed.** The first version did not note that the caller had been told, so a `settle` straight afterwards gave `revoked` once more. Two tests of `ServedColumn` caught that.
