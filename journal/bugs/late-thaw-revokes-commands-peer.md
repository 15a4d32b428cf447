# late-thaw-revokes-commands-peer

State: fixed.

Found by a model that tested `run` and the clients. The release has it too.

**How it showed.** A command of `run` was itself a peer, with a lease of 500 ms. After a pause of the server the others revoked it, in 2 of 8 regions.

**Cause.** It was frozen, heartbeats and all, and the keeper looked for the server's return only once a second.

**Fix.** While the command is frozen the keeper looks every 5 ms. A look reads only what its own heartbeat has noted.

**Test.** `test_late_thaw_revokes_commands_peer` counts the looks, since a test can judge no time.

**Cost.** Those wake-ups. A lease that is shorter than two round trips and a scan of `/proc` can still run out first.
