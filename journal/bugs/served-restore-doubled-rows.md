# served-restore-doubled-rows

State: fixed.

**How it showed.** A writer submitted through a steward and closed, and the region was restored through its servers. When the next writer came, the first one's last parcels were committed again, in 9 regions of 9.

**Cause.** Such a restore shuts out the old peers by its own number, and raised each seat's revocation by only 1. But peers' lives are 16 apart, so the last life was not revoked, and the seat's next peer had the same one.
The restore empties the cursors, but not the rings in the leader's memory. So a steward found sound parcels of an unrevoked life, which no cursor had passed.

**Fix.** A restore through servers revokes a whole step of lives in every seat, so a table never uses a life twice. A restore of a file always did.

**Test.** `StewardBesideServer.FindsEveryEarlierLifeRevokedAfterARestore`.
