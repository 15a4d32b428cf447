# torn-release-stays-corrupt

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A holder with a long lease died halfway through its release. A survivor waited for the lock once before the revocation. Afterwards it gave `corrupt`
for good, and never mended the record.

**Cause.** A tear is called damage once it has outlasted twice every live lease. The revocation took the writer's lease out of that sum while the sightings stood, so
the verdict came at the very moment when a repair became possible. It is thrown by the read, so no repair of that peer ever began.

**Fix.** Any revocation starts the count again, which leaves a repair at least 400 ms.

Giving no verdict while a death is unswept was the other option. But a record that damage has torn keeps its sweep from finishing, so the waiters would have waited for ever.

**Test.** `Refusals.TornReleaseStaysCorrupt`.

**Cost.** Real damage is reported later while peers keep leaving; calls time out meanwhile.
