# cluster-serves-mirrors-backup-alone

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** An operator went back to a backup of a mirrored `fablock cluster`, and removed the other two files as it asked. It then served the region from lone servers, with no notice.

**Cause.** A backup is made for no kind of server, so only those two files had shown that there were mirrors.

**Fix.** A restored file that has yet to be served gets mirrors if the marks of the second or third are still beside it. `--mirrors 1` overrides that. If the marks were deleted too, nothing shows that there were mirrors, and it takes `--mirrors 3`.

**What else was weighed.** A backup could be labelled as a mirror's file. It could then no longer be opened by path.

**Test.** `test_cluster_serves_mirrors_backup_alone`.

**Cost.** None.
