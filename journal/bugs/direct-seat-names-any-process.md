# direct-seat-names-any-process

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A user who could write a `direct` region put a root process's number and start time in a seat. Root's next peer killed
it.

**Cause.** The name in the region was all that the revoker went by.

**Fix.** A process is killed only if one of its threads bears a name made from the medium. [suspects.md](../suspects.md) has the other
proofs that were considered.

**Test.** `Suspects.DirectSeatNamesAnyProcess`, whose bystander is a peer of another region, and
`Suspects.APeerThatHasBecomeAnotherProgramIsRevokedAndLivesOn`.

**Cost.** A kill first reads the names of the victim's threads. A forged seat stays held up. So does a peer that calls `exec` with its table
open, if the new program writes other shared memory.
