# reader-misses-paused-old-peer

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A format 1 peer was paused while a new reader opened the region, and then truncated a column. The reader went on returning the
dropped rows.

**Cause.** A reader converts the old lines once, in its own memory, and noticed only peers that joined.

**Fix.** It keeps what each line was made from, and compares that with the region at every load. A word that is neither the old one nor the converted
one fails the read with `bad_region`, or with `unavailable` during a migration. So it no longer matters whether the peer was seen to beat, which an
idle one of format 2 seldom does.

**Test.** `FromVersion1.ReaderMissesPausedOldPeer`.

**Cost.** A second copy of the converted lines, until the region is migrated.
