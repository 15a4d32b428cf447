# The word server's disk

This is about version 0.1.0. [server-store.md](server-store.md) says what replaced its mapping and its witnesses.

## Log first, then memory

A write may be acknowledged, and shown to readers, only once it is on disk. There were two ways, and we compared
them on paper only.

- Apply at once, and hold back each reply until the log has caught up with all that it saw. Every read then waits
  for the disk whenever anyone is writing, heartbeats' reads too. And the kernel may write back a mapped page
  before its record, so after a power loss a run's later write could be there without its earlier one.
- Log first and apply afterwards. The words never hold anything that a crash could take back, so reads need no
  wait and no lock.

The second looked as if it would cost a commit at each fence, since a read must follow the write before it. But no
write depends on a read, so all of a run's writes can be logged before it starts. A run costs one commit.

The log lies in the region's own file, so that a backup is one file and a log cannot be lost or mismatched apart
from its words. `fdatasync` would then flush every dirty page of the region at each commit, so records are
written with `RWF_DSYNC`, which syncs only their own range.

## Stripe 0 hears last

A revocation is complete when every stripe has it. Asking every stripe would block each heartbeat behind any
paused server, and peers that were blocked would then look silent to those that were not. So a revoker tells
stripe 0 only after all the others have answered. A revocation takes two round trips, and reading them takes one
and depends on one server.

## A counter is not enough to spot an old disk

If newcomers push an old disk's counter past what a returning witness saw, a comparison finds nothing wrong. So
each start gets a random number, the ledger keeps how far each start got, and a witness names a start and a
position. A test does exactly that.

An audit then showed the plain case that witnesses miss: serve a copied backup, and let a new process connect
first. It was granted epoch 2 after epoch 4. The ledger now records the file's inode and birth time, and a copy
is refused until a restore or `--moved`. The same audit killed both servers just after a client closed, and
found its last testimony unsaved. A closing client now waits for that.

## Restore shuts old peers out for good

Letting them rejoin would be friendlier. But a peer's handle names an index in the catalogue, and after a restore
that index can go to another name with the same stamp. So a restore changes the region's identity.

No rule without outside knowledge can raise epochs past all that were granted: two restores of one backup would
give the same ones. The margin of 2^40 needs no clock. The region's age is added only to set such restores apart.

## What tests found

- After `kill -9` and `waitpid`, a new server was refused with "another server is serving". The kernel released
  the dead process's file lock 60 to 90 ms after reporting its exit. A server now waits up to 2 s for the lock.
- Formatting over the network revoked the peers and erased the header before it checked the shape, so a refused
  format destroyed the table. The test of that refusal found it.
- A peer that had been refused once never tried again. The first fix still failed its test: the peer rejoined,
  but had given up on revoking its own old life, and then waited for that life to beat.
- Under load, the test of a killed stripe saw a life listed as `silent`. That life had ended over a write in doubt
  and stopped beating, and another peer's report reached the restarted server before its own. Nobody lost a life
  that they would have kept, so the label stays, and the test now checks the peers with nothing in doubt.
- libFuzzer ran 290,727 inputs in two minutes under AddressSanitizer and UndefinedBehaviorSanitizer, and found
  nothing.
