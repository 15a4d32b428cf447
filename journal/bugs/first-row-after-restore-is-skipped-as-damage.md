# first-row-after-restore-is-skipped-as-damage

State: fixed.

Found by a model that recorded the core under faults.

**How it showed.** A loss of power damaged a column's last row. The first row that was confirmed after the restore was then skipped as damage too.

**Cause.** A restore's gap is recognised by the trailer before it, which was the damaged part. The search for the next row then began one line on, past the row that lies in the gap's place.

**Fix.** A row in that very place is taken as the other side of a gap, if the damaged row's header says that it ends there.

**What failed.** The first fix began the whole search one line earlier. `Salvage.KeepsOrSavesEveryIntactRowThoughNothingIsSynced` then lost 64 rows, probably because a full ring with a gap looks empty from its very head.

**Test.** `test_first_row_after_restore_is_skipped_as_damage`.

**Cost.** None.
