# refused-restore-closes-older-region

State: fixed.

Found by a model that tested the upgrade and old disks.

**How it showed.** Mirrors had been upgraded, and an old client still ran. `fablock restore URL` failed for want of `--above`, but only after it had revoked everybody and migrated the region.

**Cause.** An older region that is in use cannot be read, and the early check took that for a region that is out of service already.

**Fix.** The early check then still reads the header and asks the notes.

**Test.** `Migration.RefusedRestoreClosesOlderRegion`.

**Cost.** The message cannot say how high the epochs are.
