# Format 3

The fixes of this round need a few new words, and they share one format. No address moves, and no column's data is copied.

## The chain

| Option | Verdict |
|---|---|
| Migrate 1 to 2, and then 2 to 3 | A crash between them leaves plain format 2, which old programs open again |
| One "migrating" header for both | After a crash nobody knows whether format 1's steps are done. Run on a format 2 catalogue, they rebuild it from stale words |
| **A header for each version that is being left** | Chosen. Both say version 3, so every older program refuses them by name |

The header that format 2's own migrator leaves is read as "leaving 1". The released fingerprints are now constants, since the formula
hashes the version.

## Telling an old peer from a migrator

Format 1's beats fail the present checks, and that was how a live old peer was known. Format 2's pass. So a migrator's beats now carry a
flag, from the first, and any other beat under an old header is an old peer's. A new peer's beat has no flag either, so the header is
read again after the beat, before anybody is accused.

`tests/migrate` kills, stalls and cuts the power of a migrator before each of its steps, on regions of both formats.
