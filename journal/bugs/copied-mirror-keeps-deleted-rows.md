# copied-mirror-keeps-deleted-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A mirror that had missed a deletion was filled by a copy, and kept the deleted rows in its former log.

**Cause.** Only a discard that a store applies itself had its log erased.

**Fix.** Starting a log afresh has the whole ring erased, after a restore too. Holes are passed over, so that a server with `--memory` takes no more space for it, and a new file has nothing to erase.

**Test.** `DiscardedBytes.CopiedMirrorKeepsDeletedRows`.

**Cost.** Up to 256 MiB of zeros after a copy, between and with the flushes. A stop waits for them.
