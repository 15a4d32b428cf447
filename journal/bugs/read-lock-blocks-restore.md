# read-lock-blocks-restore

State: open.

Found by the model that fixed [read-lock-blocks-server-start](read-lock-blocks-server-start.md).

**How it shows.** While a user who can only read a file holds a shared `lockf` on it, a restore by path, a forced format and an upgrade are refused. Nothing is lost.

**Cause.** Each must know that nobody has the file mapped, and a reader can feign the lock that says so.

**Not fixed.** [A first start](read-lock-blocks-first-start.md) goes by the lives in the control plane. A restore cannot: it is for files whose control plane is old or damaged, and whose lives nobody has revoked. An upgrade cannot, since
old programs note nothing. The way on is to end the reader, or to restore a copy that it may not read and move that into place.

**Test.** `test_read_lock_blocks_restore` is an expected failure.
