# second-restore-names-growths-copy-as-loss

State: partly fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** A peer was killed in a growth, and then the restore was killed. The next restore said that 704 pages of data belonged to no domain, and exited with 65. They were only the growth's copy.

**Cause.** Only the entry's flags and staged extent tell where such a copy lies. The restore rewrote those several passes before it erased the pages.

**Fix.** A restore that has found such a copy, and whose rehearsal shows no loss, erases and syncs the copy first. It spares any page that something else has.

**Test.** `CutShort`, with the stories `GrowthKilledInItsCopy` and `GrowthKilledInItsErasure`.

**Cost.** One more sync after such a growth, and with `--accept-loss` a rehearsal.

**Not chosen.** Always erasing first. After a loss of power in a growth, those pages may have the only copy of some rows, which the restore saves only once it has read the columns.

**What is left.** If a restore has a real loss too and is interrupted, the next may list the copy beside that loss. `KilledGrowth.SecondRestoreNamesGrowthsCopyBesideARealLoss` is an expected failure.
