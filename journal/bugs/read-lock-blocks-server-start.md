# read-lock-blocks-server-start

State: fixed.

Found by a model that fixed the host's bugs.

**How it showed.** While a user who could only read the file held a shared `lockf` on it, a stopped server could not start.

**Cause.** A server took two exclusive locks on the file: one against formats, and one against a second server. A reader can deny either.

**Fix.** A start that converts nothing now takes the first as a shared lock. If it is denied the second, it takes that as a shared one too, which keeps out every server that has the exclusive one. Those that share it settle the matter by a word of the file,
which names a process and is taken only from one that is seen to have exited. A format now takes a shared lock there for a server too.

A file of locks had been rejected, since two names of one region would give two. The word is in the region's own file. A robust mutex would need no process number, but its holder follows pointers that any writer of the file can set.

**Test.** `test_read_lock_blocks_server_start`, which also tries a second server and a format, with the reader there and gone.

**Cost.** Such a start takes two seconds more. If its server is killed, one in another container cannot tell that, and is refused until the reader's lock goes.

A first start was [fixed later](read-lock-blocks-first-start.md).
