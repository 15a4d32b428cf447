# backup-misses-bytes-that-change-back

State: fixed.

The manual had it as a caveat.

**How it showed.** A long holder moved a coin between two accounts with plain `write`s, taking it from one before it gave it to the other. The backup copied both and compared both, each at a moment when it had the coin, and kept two coins.

**Cause.** A comparison cannot see bytes that change and change back. [Transactions had been given a version](backup-tears-transaction.md), and writes had none.

**Fix.** A byte can only change back if it is written twice. So the holder remembers one range that covers what it has written, and changes a word before a write that overlaps it. While that word stays the same, each byte is written at most once, and the comparison is exact.
The word is the last of the head's line, which a domain with plain bytes never uses and a backup already compares. The still, which shows busy domains at one instant, now reads the table's lines before and after both of its passes over the data.

A count of every write would be simpler, and would slow the usual hold, which writes each byte once. A count that starts only when a backup asks would need an answer from a holder that may be paused.

**Test.** `UnlockedBackup.SeesWritesThatChangeBytesAndChangeThemBack`.

**Cost.** One more word and fence for a write that overlaps the same hold's earlier ones. Locks, appends, submissions and a hold's first write pay nothing.
Writing the same 64 bytes over and over from Python, in three runs on a crowded machine, took 2.9 to 4.7 µs a write on the shim, against 1.6 to 2.1 before. Over loopback it took 129 to 189 µs against 119 to 162, so it adds no round trip.
