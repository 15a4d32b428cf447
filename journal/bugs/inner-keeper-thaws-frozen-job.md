# inner-keeper-thaws-frozen-job

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A nested command ran beside the next owner of the outer lock, once the inner region answered again.

**Cause.** The inner keeper had continued itself under the outer one's freeze, and thawed the command.

**Fix.** As for [server-pause-kills-nested-run](server-pause-kills-nested-run.md).

**Test.** `test_inner_keeper_thaws_frozen_job`.

**Cost.** Nothing more.
