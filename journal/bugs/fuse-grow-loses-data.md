# fuse-grow-loses-data

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** On a FUSE file system that answers `lseek`, `grow` and a backup dropped confirmed bytes, and a new domain showed a deleted one's.

**Cause.** All three skip holes. Pages that were written through a mapping are still holes to the file system's server.

**Fix.** `Medium::reveal_writes` syncs first, except on five file systems that are known to count cached pages. A server does so as it opens its file, and a format before it calls a file blank.
Taking every page for written would have made a backup of a default region read 64 GiB.

**Test.** `test_fuse_grow_loses_data` in `tests/bugs/test_failing_disks.py`. A preloaded library plays the file system, so it needs no privilege.

**Cost.** On other file systems, such as NFS and ZFS, a sync for each MiB that is copied or erased.
