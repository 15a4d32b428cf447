# read-lock-blocks-first-start

State: fixed.

Found by the model that fixed [read-lock-blocks-server-start](read-lock-blocks-server-start.md).

**How it showed.** While a user who could only read a file held a shared `lockf` on it, its first server could not start.

**Cause.** A first start must know that no peer has the file mapped. Peers show that by shared locks, so that readers cannot keep them out, and so a reader can pass for one.

**Fix.** First starts take turns by a shared lock and a word, as a stripe's servers do. If the lock that says "alone" is denied, the server goes by what only a writer can change. A peer notes its life in the control plane and then looks
at the file's length. The server makes the file longer and then sees that every noted life is revoked. So one sees the other. Whoever only looks at the file finds it gone within 250 ms, and the server waits twice that.

| Weighed | Why not |
|---|---|
| A file of locks that only writers can open | Two names of one region would give two |
| A read lease, which the kernel grants only if nobody has the file open for writing | Only the file's owner may ask, and not while it has the file open for writing itself |
| The word that says "closed" | A reader's lock keeps the last peer from setting it, and a file in memory never has it |

**Test.** `test_read_lock_blocks_first_start`, which also tries beside a real peer, and `test_first_starts_beside_a_read_lock_take_turns`.

**Cost.** A word for each seat, and an `fstat` at each join. Such a start takes 4.5 s more. A first start no longer waits for a program that only looks, which then fails. If the last peer was killed, a reader still holds it off until some peer has
revoked that one. [Restores, formats and upgrades](read-lock-blocks-restore.md) can still be held off.
