# stranger-fills-servers-memory

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** A caller with no secret began a trunk, and greeted wrongly on 1,500 lanes. The server kept 380 MiB for it, and never closed the connection.

**Cause.** A channel never closed its lane, so the lane went on storing bytes and the trunk never ended. No limit counted trunks. In plain use a relay's trunk also broke at its 4,096th client.

**Fix.** A channel closes its lane. That alone would have let a caller keep a trunk for ever by opening new lanes, and fill every place for strangers from one connection. So a trunk is now one stranger
until the client of its first lane has been let in. Its other lanes are not served before then, there are at most 128, each may bring 1,088 bytes, and the trunk ends with that first lane. The limit of
512 strangers for 5 s therefore covers trunks, with no count of their own. A trunk's buffer now starts at 4 KiB.

**Tests.** `Trunks.StrangerFillsServersMemory` and its neighbours in `tests/server/trunk_test.cpp`. Two of them feed seeded, nearly correct pieces to a server and to a relay.

**Cost.** A new trunk's other clients wait for the first one's handshake. If that one hangs up or is paused, they connect by themselves. A relay begins a further trunk for each 128 clients that come in that time.
