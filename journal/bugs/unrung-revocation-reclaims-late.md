# unrung-revocation-reclaims-late

State: fixed.

Found by a model that tested the admitted limits.

**How it showed.** `fablock revoke` lost its link before it could ring, and a standby with a lease of 10 s took over more than 250 ms later.

**Cause.** Over a network a restful watcher asked about revocations only once the victim's beats looked behind, which could take two looks, 150 ms apart. A prompt watcher of a restful victim waited 300 ms too.

**Fix.** A restful watcher asks at every beat, as it did on memory, and any other once a seat has been silent for 100 ms. The guess at whether beats were behind is deleted. On real processes 18 takeovers then took 8 to 157 ms.

**Test.** `RestfulPeers.UnrungRevocationReclaimsLate`, at 15 points between two beats and with both kinds of watcher.

**Cost.** One more request for each beat of a restful peer, which is about 7 a second.
