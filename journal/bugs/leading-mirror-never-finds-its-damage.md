# leading-mirror-never-finds-its-damage

State: fixed.

Found by a model that tested the servers.

**How it showed.** The preferred mirror came back with a bad byte, took the lead, and never found it. A routine change of another disk then closed the
stripe.

**Cause.** Only followers read their files for damage.

**Fix.** Leaders do too.

**Test.** `Losses.LeadingMirrorNeverFindsItsDamage` in `tests/mirror/losses_test.cpp`.

**Cost.** A leader's loop reads 256 KiB every 10 ms until it has read its file, at its start and daily. What that adds to a commit was not measured.
