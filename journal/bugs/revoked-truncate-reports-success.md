# revoked-truncate-reports-success

State: fixed.

Found by a model that tested the core.

**How it showed.** A consumer that was paused past its lease, while another of its threads waited for the lock, saw `truncate` succeed though no row was dropped.

**Cause.** The head's writes were only fenced. With the erasing left to the unlock, nothing afterwards asked whether they had landed.

**Fix.** A truncation ends with `complete()`. The others that drop rows end with an unlock or a commit, which asks already.

**Test.** `FalseSuccess.RevokedTruncateReportsSuccess`, with a revocation at every step.

**Cost.** None to speak of: over a network the erasing had waited already.
