# read-lock-blocks-restore

State: open.

Found by the model that fixed [read-lock-blocks-server-start](read-lock-blocks-server-start.md).

**How it shows.** While a user who can only read a file holds a shared `lockf` on it, a restore by path, a forced format and an upgrade are refused. Nothing is lost.

**Cause.** Each must know that nobody has the file mapped, and a reader can feign the lock that says so.

**Not fixed.** [A first start](read-lock-blocks-first-start.md) goes by the lives in the control plane. A restore cannot: it is for files whose control plane is old or damaged, and whose lives nobody has revoked. An upgrade cannot, since
old programs note nothing. The way on is to end the reader, or to restore a copy that it may not read and move that into place.

**What was tried.** A restore that was denied the lock took a shared one, and went on if every noted life was revoked, as a first start does. That passed the test. But nothing then kept two restores apart: one was paused at its seventh sync, a second
finished, a row was confirmed, and the first erased it when it resumed. It was undone. A sound way needs a claim in the file that every joiner, server and restore heeds, and that a killed restore gives up in any container.

Three more ways were weighed, and none built. A wrong "nobody" would let a restore rewrite a file under live peers, which is far worse than a refusal.

| Option | Why not |
|---|---|
| A read lease, which proves that nobody has the file open to write | A trial showed that it is granted beside a reader's lock, and that it then keeps out its own holder's open for writing. So it cannot last through the restore, and only the owner may ask |
| Telling locks apart by their ranges in `/proc/locks` | It gets past a backup tool, but a reader can take the very lock that a peer takes |
| Restoring into a new file, and renaming that | It needs the space twice, and still cannot tell whether it pulls the file from under a peer |

**Test.** `test_read_lock_blocks_restore` is an expected failure.
