# other-programs-sync-hides-failed-write-back

State: partly fixed.

Found by a model that fixed its sibling.

**How it showed.** The last peer was killed, the disk refused its pages, and another program synced the file. The next peer went on, with no dirty notice. Once the kernel had dropped those pages, 400 of a row's 2,000 words were left.

**Cause.** The kernel tells a new opener of a failed write-back only if nobody has heard of it. After a kill no descriptor of ours is left to be told.

**Fix.** A last peer that closes syncs, and hears. For one that is killed these were tried, on ext4 over a full loop device:

| What the next peer could do | Result |
|---|---|
| `syncfs`, which keeps an error of its own for the whole file system | It reported the failure after the other program's `fsync`, and nothing after a `sync -f`. It also reports any other file's. It waits for every dirty page of the file system, with no deadline: 3.57, 0.34 and 0.16 s on a busy machine, with 2,840, 287 and 105 MiB dirty |
| Compare the cache with the disk, by `O_DIRECT` | Those reads failed with `EIO` on this rig, for a reason that was not traced. It would read all that is cached, before the first lock after each such kill |
| Write every cached page again | Not built. It cannot bring back a page that has been dropped, and writes the whole file after each such kill |
| Keep a descriptor open elsewhere | Not built. Only a process can, and whatever kills a service or a container kills that too |
| Read ext4's `warning_count` in sysfs | Kept. It rises with each failed write-back, nobody can take it, and it never waits |

Peers stamp the count that they have seen while their own descriptor was there to be told. A file that is not closed, and meets a higher count that [no peer vouches for](paused-peer-lets-refused-write-pass.md), needs a restore, which writes its pages again.

**What is left.** Other file systems have no such count, and a container may have no `/sys`. There no way is complete. Let the error be taken and the page dropped. The kernel then holds nothing of it, and the file and its marks read as if that store had been to another page, which the disk did take. Only a
checksum of each page tells the two apart, and a store and its checksum cannot be made one step against a kill without a log. That is a word server. Refusing every file whose last peer was killed would be safe, and would end recovery from crashes.

`syncfs` would narrow the gap, and was left out for its wait: it would stand before the first reclaim after a plain crash, which is common, to catch three faults in a row.

**Test.** `test_other_programs_sync_hides_failed_write_back`, in which the other program now takes `syncfs`'s error too. `test_another_files_failed_write_back_costs_no_restore` is its control, and
`test_hidden_write_back_goes_unnoticed_without_a_count` the expected failure for the rest.

**Cost.** A read of sysfs at each join, and twice a second on the marks' thread. The count is the whole file system's, so any warning of ext4's between a last peer's kill and the next join costs a restore.
