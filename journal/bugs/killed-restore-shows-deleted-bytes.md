# killed-restore-shows-deleted-bytes

State: fixed.

Found by a model that tried the known issues on the released programs.

**How it showed.** The power failed during a restore, and after the second run a new domain read a deleted one's bytes.

**Cause.** One pass both blanked the new domain and overwrote the deleted domain's lines, which were the only reason to blank it.

**Fix.** Such domains are blanked in a pass of their own, first.

**Test.** The story `DeletedBytes` of `CutShort`.

**Cost.** One more sync, in a restore that has such a domain.
