# Backups and restores beside stewards

## A backup

A backup's moment was "all locks held". With stewards that would lend every column, one window at a time, and bounce all their rows meanwhile. A review of the design had already seen a backup stall writers for 83 s.

| Option | Outcome |
|---|---|
| Lend each column | It needs no code, and is what still happens to a column that spoilt an earlier round |
| The backup takes each office | Not built. It must revoke the stewards, which come straight back, and a paused backup then stalls every shard for its own lease |
| Stewards rest while the new rows are copied | Not built. By count, 4,096 columns at six round trips of 2 ms, 64 at a time, take 0.8 s |
| Stewards acknowledge a rest | Not built. The answer would be volatile, and so could decide nothing |
| **Stewards rest while the records are read twice** | Built. Tails only grow, so two readings that agree show an instant. The rows up to those tails are copied afterwards |

The request is only a hint, as a [hush](backup.md) is. What can spoil the later copy is a truncation, a growth or a deletion, and each changes a line of the column before it erases anything. So the backup compares those lines, and tries again.
A program that truncates thousands of columns in turn would spoil every round that way. So the stewards are also asked to keep their columns until the copy is made, which delays only callers of `lock()`, as the backup's own locks did.

The request is repeated every 20 ms and heeded for 100, so a killed backup needs no sweep.

One run in the simulator had 4,096 delegated columns, 20,000 rows a second, and three mirrors 2 ms apart. The backup took 817 ms and one round. The slowest row waited 27 ms, against 17 ms just before.
The columns were kept for 238 ms. That grows with the number of columns that gained rows, since each takes a few round trips, and it is what a caller of `lock()` would wait.

## A restore

The design had a restore redo a whole journal. It does not. A seal lands after the records, so a row that only the journal has was never confirmed, and no reader has seen it. Leaving it out needs no check that its frames are intact, or that the journal is as new as the records.

Where writes are known to be in order, a row past the tail is no loss if its epoch is the record's. But a term's epoch reaches a record only with its first row. So a steward that died in its first pass would have made the restore refuse, for a row that nobody had been promised. Any row past a delegated record's tail now counts as uncommitted there.
The restore's first pass used to free every record, which would have hidden that from a second run. It now leaves a record delegated until the epochs are raised.

In a file that lost power, pages may be of different ages. A row past the tail is then named and saved, exactly as a dead holder's is.
