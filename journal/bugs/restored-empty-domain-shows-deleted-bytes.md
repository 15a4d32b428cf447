# restored-empty-domain-shows-deleted-bytes

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After a copy of a stripe was made, a domain was removed, and a new one with a fresh index got its space. The stripe went back. The restore said that the new one starts empty, but it read the removed one's bytes.

**Cause.** Lines that were never written look like lines that damage has zeroed. Behind those may lie the domain's own bytes, so the restore left them in sight.

**Fix.** On such a stripe the removed domain's own lines are still there, and have its extent. A domain with no lines that lies in that extent starts blank. Where nothing shows whose the bytes are, they stay in sight, and the message now says so.

**What is left.** A restore that is killed while it rewrites those lines may leave the second run without them.

**Test.** `Salvage.RestoredEmptyDomainShowsDeletedBytes`.

**Cost.** None.
