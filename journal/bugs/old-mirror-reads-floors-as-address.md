# old-mirror-reads-floors-as-address

State: open.

Found by a model that tested the last fixes. The fix of [copy-restored-a-little-higher-repeats-epochs](copy-restored-a-little-higher-repeats-epochs.md) caused it.

**How it showed.** Two of three mirrors had been upgraded, and the new program restored the region. The old mirror then named its leader with 16 bytes of nonsense before the address, in its log and its redirections. No call failed.

**Cause.** After a restore, a mirror's report carries the floors before its address. The release takes all that follows the fixed part for the address.

**What was done.** Nothing in the code, since repeated epochs were the worse bug and the find came in the last minutes. The changelog's upgrade step says to finish the mirrors before a restore. A message of its own for the floors would
have the old mirror drop the connection.

**Test.** None: the suite has no mirror of the release to run.
