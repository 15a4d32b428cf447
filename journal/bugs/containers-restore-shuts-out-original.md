# containers-restore-shuts-out-original

State: open.

**Who found it.** A model that tested the fixes of disks and restores.

**How it showed.** Two containers with lasting host names shared a state folder, and each had its own volume at one path. One restored a backup of the other's region. The original, whole and current, was then refused as an older copy, and its restore named a false loss.

**Cause.** [The fix for new host names](new-host-name-forgets-set-aside-folder.md) files the path's mark under the path and the table's id alone. The two copies share both.

**Why that fix stays.** Without it, confirmed rows are lost with no notice. This is a refusal, which separate state folders avoid. The marks are the same as when one container is made anew under another name and gets its old volume back, which must be refused. No other fix was tried.

**Test.** `test_containers_restore_shuts_out_original`, an expected failure.
