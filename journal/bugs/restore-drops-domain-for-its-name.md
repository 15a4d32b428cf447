# restore-drops-domain-for-its-name

State: fixed.

Found by a model that tested the limits that the manual admits.

**How it showed.** Two bits of a name flipped. The restore dropped the column, with 1,000 intact rows, and saved none.

**Cause.** The name and the extent shared one checksum, and nothing else said where the domain was.

**Fix.** If only the extent's words are damaged, the staged pair in the state line gives the name back. Otherwise the copy of the extent does, and the
domain is kept as `recovered-INDEX-GENERATION`. The record's stamp and the copy's checksum give the generation, so this outlasts the loss of a whole
page of entries. I did not try mending two bits: 131,072 tries against a checksum of 32 bits would give a wrong name once in 32,768. A name that was
damaged before the migration has no copy, and its domain is still dropped and named.

**Test.** `Salvage.RestoreDropsDomainForItsName` and `Salvage.KeepsEveryDomainWhenThePageOfEntriesIsLost`.
