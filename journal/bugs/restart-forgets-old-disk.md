# restart-forgets-old-disk

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A client showed a lone server that its disk was old, and it stopped. After a restart it served that disk again.

**Cause.** It remembered by setting its mark one entry ahead, and stopped only at the next turn of its loop. Under load one more entry was logged, and the file had reached the mark.

**Fix.** `Store::condemn` faults the store at once, gives both marks a count that no file reaches ([the rule](../latest-copy.md)), and then writes the fault into the ledger, which travels with the file.
A restore used to put the index above the mark, which also kept the same client from closing the stripe again in mid-restore. The front end now ignores such a client while a restore is under way.

**Test.** `OldDisk.RestartForgetsOldDisk` has another client write at every step of the loop, and restarts with only the mark, and with only the ledger.

**Cost.** None.
