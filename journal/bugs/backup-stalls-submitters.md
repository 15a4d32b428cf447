# backup-stalls-submitters

State: fixed.

Found by a model that backed up a region under the main job's load.

**How it shows.** Through servers, writers waited for a backup for as long as 83 s.

**Cause.** The backup waited for each busy lock in turn while it held all the earlier ones. Stewards took submitted columns out of that, but not those that programs lock. It also waited a second for any slow holder, and copied however many rows were new under the locks.

**Fix.** Nothing in the pause may grow with the number of holders or of rows. [Large data](../large-data.md#the-pause) has the steps.

**Test.** `BackupsPause.*`.
