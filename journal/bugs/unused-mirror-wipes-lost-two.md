# unused-mirror-wipes-lost-two

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A mirror went away before the stripe's first write. When the other two later lost their files, it was elected and wiped what was
left of them.

**Cause.** A log with no write was taken for proof that nothing had ever been acknowledged.

**Fix.** No client is served until all three have stored that the stripe is founded. Only a mirror that has not may lead two empty ones. See
[Founding, and the loss of two disks](../founding-and-losses.md).

**Test.** `Losses.UnusedMirrorWipesLostTwo` in `tests/mirror/losses_test.cpp`. `tests/bugs/test_mirror_files.py` opens mirrors' files that format 2
saved.

**Cost.** Four bytes of hard state, and a sync on each mirror before the first write.

**What failed.** The restore that such a stripe needs was refused for a while. The idle mirror had applied no mirrored entry, so the new rule against
[stray servers](stray-server-splits-clients.md) took it for a lone one. A server that the others name now counts.
