# A backup of a live region

## The problem

The only backup was a copy of a stopped server's file. Stripes lie on several machines, and a program's invariants span domains: a consumer appends to one
column and then truncates another. So the copy must be of one moment, and that moment must lie between holds.

## Options

These were weighed on paper, and the last was built.

| Option | Why not |
|---|---|
| A snapshot in the servers | Real memory has no server. Stripes would need a common moment, and it could fall inside a hold |
| Each domain under its own lock | A row for two columns could be in one, and a consumer's row in neither |
| Reading until two passes agree | It never ends under load. It is kept for long holds and for `--no-locks` |
| Locking only what has changed | An idle acquire leaves the record free, so a holder can be invisible. Under Zipf load everything changes anyway |
| **Copying ahead, and then taking every lock** | Chosen. Committed rows never change, so the pause covers only what is new |

Taking locks one by one costs a round trip each over a network, and taking them all at once deadlocks with `lock_all`. So 64 are tried at a time,
and those after the first refusal are given back before the wait.

A leader never unlocks, so waiting for every lock would never end. Long holds are found first, while the backup holds nothing.

[Large data](large-data.md) later widened those windows, and has newer figures than the ones below.

## Costs

4,096 columns and 256 MiB of older rows, with four Python processes appending at Zipf 0.99 as fast as they can. These are single runs in /dev/shm, on a 32-core VM
with a load of about 40.

| | Shim | `direct` | Loopback, `--memory` |
|---|---|---|---|
| The backup, with no writers | 0.79 s | 0.44 s | 1.3 s |
| With writers | 1.2 s | 0.88 s | 1.8 s |
| The slowest append meanwhile | 38 ms | 30 ms | 132 ms |

The fault search judges a backup by real time: with any row it must have every row that was confirmed before that one was begun.
