# read-lock-blocks-restore

State: fixed.

Found by the model that fixed [read-lock-blocks-server-start](read-lock-blocks-server-start.md).

**How it shows.** While a user who can only read a file holds a shared `lockf` on it, a restore by path, a forced format and an upgrade are refused. Nothing is lost.

**Cause.** Each must know that nobody has the file mapped, and a reader can feign the lock that says so.

**Fix.** Writers also share a lock on a file beside the region that only they can open, and the region records which file that is. A format and an upgrade take their turn by a word, as servers do, and an upgrade
leaves old peers to the migration's fence. [format-4.md](../format-4.md#the-writers-lock) has the design and what remains.

**What was tried before.** A restore that was denied the lock took a shared one, and went on if every noted life was revoked, as [a first start](read-lock-blocks-first-start.md) does. That passed the test. But nothing then kept two restores apart: one was paused at its
seventh sync, a second finished, a row was confirmed, and the first erased it when it resumed. It was undone. Three more ways were weighed, and none built.

| Option | Why not |
|---|---|
| A read lease, which proves that nobody has the file open to write | A trial showed that it is granted beside a reader's lock, and that it then keeps out its own holder's open for writing. So it cannot last through the restore, and only the owner may ask |
| Telling locks apart by their ranges in `/proc/locks` | It gets past a backup tool, but a reader can take the very lock that a peer takes |
| Restoring into a new file, and renaming that | It needs the space twice, and still cannot tell whether it pulls the file from under a peer |

**Test.** `test_read_lock_blocks_restore` and the rest of `tests/bugs/test_readers_locks.py`. `test_a_paused_restore_keeps_everybody_out_until_it_is_killed` is the scene that lost the row.

A reader still held off a restore if the last writer had not been able to open the lock's file, as when only the region and its mark were shared with a group. A wider default mode would let strangers lock that file.
Such a writer now takes an exclusive lock on a byte of the region, which no reader can feign. A reader that has locked the whole file beforehand can deny it that.
