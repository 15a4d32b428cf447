# ls-prints-stored-escapes

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Whoever could write the region stored a name with terminal escapes and a right checksum. Another user's `ls` printed it.

**Cause.** Names were checked as they came from a caller, and not as they came from the region.

**Fix.** `decode_name` takes a name with any other character for damage, so no tool or error message ever has one. Escaping in `ls` alone would have left the rest.

**Test.** `CatalogueDamage.LsPrintsStoredEscapes`. It costs a pass over 48 bytes for each entry that is decoded.
