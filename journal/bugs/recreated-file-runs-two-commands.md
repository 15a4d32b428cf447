# recreated-file-runs-two-commands

State: partly fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A deployment deleted a region's file, formatted it again and started the same `fablock run`. The new command ran beside the old one, for up to 222 ms.

**Cause.** Peers look for their file every 250 ms, and nothing in the new region waited for them.

**Fix.** There are two waits. A format of a new file waits up to a second for the deleted one's writers' lock to be free, by when every old guard fails its next access. And each `fablock run` holds a lock in `/dev/shm` that stands for its path and its file, and starts no command while somebody holds one for another file of that path. The second needs no clock, and also covers a deleted folder and a backup that is moved in.

The proposal was to refuse the format while the old lock is held. A program that has noticed the deletion may keep its dead table open for good, so that would refuse ordinary work. A lock on the folder was weighed too, but any reader could hold it.

**Test.** `test_recreated_file_runs_two_commands`, for the three ways, and `test_a_deleted_files_guards_are_lost_once_the_name_is_formatted_again`.

**Cost.** Such a format takes up to a second longer. Each user of `fablock run` has one empty file in `/dev/shm`.

**Other users and containers.** A keeper also holds a byte of the writers' lock beside the region, which stands for its file. No reader can open that lock. A format used to replace the lock, and now leaves it while such a byte is held, so the next `run` sees the old one.

Our first version stopped there, and failed its test: root formatted the new file, whose runs then rightly distrusted a lock that belonged to a user who could not write it. Adopting that lock would let any stranger who had planted one shut out every writer later. So in that case the format fails with `busy`. A stranger gains nothing by that, since an empty file of the region's name already stops a format. `test_recreated_file_overlaps_other_users_paused_run` has both cases.

**What is left.** The lock beside the file may be deleted too, or be one that the formatter may not open. An old command of another user or mount namespace then overlaps if its keeper is late, which is that test's expected failure.

If the folder was deleted too, and the old `run` is in a container with a `/dev/shm` and processes of its own, no fix is possible. The new `run` can then see nothing that it would not see on a machine where no `run` ever was, and there it must start.
