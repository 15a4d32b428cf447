# upgrade-hides-flipped-bit

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** In a format 1 region the bit that says that a domain exists had flipped. The old `check` named it. The new one said ok, and a
restore dropped the domain in silence.

**Cause.** The migration gave the bare state a check, and rebuilt the chains that had contradicted it.

**Fix.** A state that the rest contradicts gets no checked word, so `check` names it and a restore goes by the record's stamp. The stamp alone is not
enough: a deleter that died leaves a live stamp too. So it counts if the domain's lock is at rest, or if the catalogue's is and a chain still leads
there. A flipped bit of the generation is found by the name's checksum. If both locks are dirty or held, the flip still looks like a deletion.

**Test.** `FromVersion1.UpgradeHidesFlippedBit`, for a clean, a dirty and a held domain.
