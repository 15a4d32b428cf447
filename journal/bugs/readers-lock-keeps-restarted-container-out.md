# readers-lock-keeps-restarted-container-out

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A user who may only read held a shared lock on a served file. The server's container was killed, and the next one was refused for as long as that user liked.

**Cause.** Beside such a lock, servers exclude each other by a process's number in the file, which another PID namespace cannot judge.

**Fix.** The holder also locks a byte of `FILE.fablock-lock`, and records a hash of itself and of that file. Whoever reaches the same file and finds the byte free knows that the holder has gone. The lock alone would not do, since two names of one region have two such files, and a server of an earlier release takes no such lock. A first draft had a byte for each holder. A new container can get the last holder's very name, so two contenders could both have won. One byte for each claim makes them take turns.

**Test.** `test_readers_lock_keeps_restarted_container_out`. It also shows that a second container is still refused while the first lives.

**Cost.** None without a reader's lock. It uses words of the first page that were zero.

**What is left.** A container that has only the file mounted, and not its folder, is refused as before. So is one whose forerunner was killed between its two stores.
