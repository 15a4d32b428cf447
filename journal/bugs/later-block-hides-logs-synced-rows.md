# later-block-hides-logs-synced-rows

State: fixed.

**Who found it.** A model that fixed [the log's next lap](logs-next-lap-overtakes-its-block.md), with the disk of that test.

**How it showed.** Ten rows were on the disk, in a dataset's log, and several large appends followed. After a loss of power the disk had the old log, a later record, and only the last append's blocks. The restore named the dataset and left the ten rows out, though the log had them intact.

**Cause.** The restore takes a loose row for packed if a later block is left. It packs again the rows whose block is lost, but it looked for those only before the last intact manifest.

**Fix.** A whole block stands in for its lost manifest.

**A wrong guess.** At first only blocks before the record's tail counted. But a restore also keeps later ones, if the damage reaches the tail.

**Test.** `PowerLoss.LaterBlockHidesLogsSyncedRows`, which failed with the other fix alone.

**Cost.** None.
