# A repairer that stops

## The problem

A repairer's flag keeps others out until its peer is revoked. With a `dead_after` of 500 ms, a survivor paused in a sweep kept a
dead holder's domains locked for 506 to 1,136 ms, against a promise of 250. Leases of 10 s would have made that 10 s.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Make the late write harmless | Somebody must write the record in the end, and plain stores cannot be made conditional |
| A short lease while repairing | A pause of 100 ms would cost a peer its own locks, and a command under `fablock run` its protection |
| A second seat for repairs | There may be none free, and a joiner could be refused a seat that is only borrowed |
| A second revocation counter for each seat | Every back end changes, and revoking the peer would no longer stop all of its writes at once |
| **A lower life of the same seat** | No back end changes, since revoking a life already ends those below it and no others |

The price is that lives go up in steps. The step trades the repairs that can be fenced in one life against the peers that a seat can
ever have. At 16 those are 15 and 268 million; at 100 a region of 64 seats that saw 100 joins a second would last under a year.

Waiting until a sweeper meets the flag uses up most of the 250 ms, so the watchers act on silence alone, whenever a death is unswept.
They may fence a peer that was not repairing, which costs it one number.

## What was left

A peer that stops while the line that raises its flag is half written still holds the domain for its lease. That tear looks the same
as damage that hides a winning claim. The tear of the write that lowers the flag is now passed, since that write can do nothing else.

## A lone survivor

Each repair read the slot of all 255 dead peers, which took 660 ms for 4,096 domains. Dead slots can only say "dirty", so one that
does is enough. `LoneSurvivor.OfManyPeersReclaimsAllTheirDomainsInTime` records the time in the simulator.
