# Format 5

Several fixes store something that a program of format 4 would misread, or rely on every peer to look at a word that such a program does not know. So they share one new version, whose main job is to keep those programs out.

## The migration

No address moves and no row is copied. A region of format 4 gets one new line, and any deeds that it lacks. `Migration.*` kills, powers off and pauses a migrator before every access, on regions that all four releases wrote.

| Decision | Why |
|---|---|
| The label and the wire's format number rise with the header | A restore of format 4 then stops before it has stamped the file or closed a stripe |
| What depends on the label names the version that brought it | Five tests for "the current label" meant "4 or later". Left alone, they would have let a reader's lock block the restore of a file of format 4, hidden its offices' lives from a first server, and put new checks on damaged revocations. `revoke` had one of the same kind for the header |
| The log, the ledger and the mirrors' messages do not change | Mirrors upgrade one at a time with no new rule |
| The step that writes missing deeds moved from format 3 to 4 | A format by path writes none, which `Migration.LeavesEachLaterStripeADeed` showed as soon as it was given a region of format 4 |

Three mirrors of the release were replaced one at a time, with 200 rows submitted by the released client after each step. The first new client then migrated the region, all 1,000 rows were there, and the released client was refused by name.
A new server's steward does not migrate a region. So from the upgrade of the leading server until the first new peer, the old peers have no steward beside the server.

**A region that an unreleased commit wrote is not migrated again.**

## What it stores

| What | For |
|---|---|
| Eight robust futexes in each seat's control line | [A reader's lock that kept the space of dropped rows](bugs/readers-lock-keeps-dropped-rows-space.md) |
| The multiples to which other copies have jumped, in `catalogue(53)` | [Cursors from another copy](bugs/better-backup-passes-lost-cursor.md) |
| A run's flag for rows of several calls, and a size and an epoch in the verdict "send again". Zeros mean what they did, so nothing is migrated | [A killed submitter's drop](bugs/killed-submitter-drops-kept-rows.md), and [an append's turn](bugs/append-resent-to-steward-loses-its-turn.md) |
| A chunk that is all null, with no values | [An unused added column](bugs/unused-added-column-swells-later-ones.md) |

[A damaged tag](bugs/damaged-tag-drops-confirmed-row.md) was expected to need it too, and did not.
