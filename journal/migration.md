# Migrating version 1 with no lock to lean on

## The problem

Any joiner may find a version 1 region. The lock table cannot pick the migrator, since its own lines are what changes. Three kinds of
writer must be kept out: a live old peer, a second migrator, and an old program that has read the header and then stalled, which
shows nowhere in the region.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Steps that any number may run at once | A stalled migrator's late write undoes what peers have done since. It must be fenced, so it needs a life |
| Seat 0's lives as the mutex | On `direct` seats belong to hosts, and most cannot sit there |
| Wait for every old peer's beat to stop | Misses the program that has only read the header |
| **Take a seat, close the header, then revoke the next life of every other seat** | One rule fences all three, and rests on no clock |

On `direct` that rule would kill a healthy rival, so rivals first get 50 ms to see each other, and the lowest seat stays.

Version 1's checksum covers the version word, so the two could not change together. Version 2 computes the checksum as if that word
were still version 1's, and the word must equal one of three values. A door and a beat keep their old first word, so that an old
joiner and a migrator can contend for one life, and a migrator that dies early looks to old programs like any dead peer.

## Looking

Teaching `status`, `check` and the reader two formats would have spread version 1 through the code. Refusing would have left an
operator unable to see or revoke the old peer that holds a migration up. They run the same steps on a fabric that keeps its stores.

## What the tests found

A migrator that was paused in the middle of reading a beat woke after the migration, saw half an old line and half a new one, and
named its rival as an old program. The test that pauses at every step found it. An old beat must now be seen twice.
