# returning-follower-fills-memory

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A follower that caught up on scattered words took 4 KiB of memory for each, past the 1 GiB that the manual asks for.

**Cause.** It applied whatever was committed, however far behind its checkpoint was.

**Fix.** A follower applies nothing while it has its full share of changed pages and a checkpoint is under way. It goes on storing entries, so commits do not wait. A leader does not stop, since it must apply heartbeats.

**Test.** `Strain.ReturningFollowerFillsMemory`. It replaces a test that allowed the process 384 MiB. That measured 392 with the fix, since pages that have been written stay in the cache, which has 256 MiB of its own.

**Cost.** A mirror that is elected while it is that far behind still applies all of it at once.
