# restore-drops-full-datasets-rows

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** One bit flipped in a loose row of a full dataset. The restore threw away every other row of the log, for want of room to pack them.

**Cause.** Its only way to get rid of a damaged frame was to pack the rest into a block and start the log afresh.

**Fix.** If they do not fit, the rows stay where they are. Each damaged stretch is overwritten with a *patch*, a frame of the same length that gives
later rows numbers which nobody has seen, since the lost frame's count is unknown. A new manifest takes the place of the last. Moving the rows up
behind a new manifest was the other way, but a full log has no room for that, and doing it in place cannot survive a kill. If the manifest's place
cannot be told, the rows are saved and named. A token whose frame was covered gives `truncated`.

**Test.** `DatasetRestore.RestoreDropsFullDatasetsRows`, which damages each line of a full log, and the story `FullDataset` of `Restore/CutShort`.

**Cost.** One more kind of frame in format 3.
