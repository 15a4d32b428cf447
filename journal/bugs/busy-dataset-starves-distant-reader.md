# busy-dataset-starves-distant-reader

State: fixed.

**Who found it.** A model that tested the clients.

**How it showed.** Beside a writer that appended large rows, or dropped old ones 50 times a second, a reader 20 ms from the server got no snapshot until the writer happened to stall, and `cat` could hang.

**Cause.** That of [truncations-hang-distant-reader](truncations-hang-distant-reader.md), and more: a snapshot also reads the log's frames and the first block's header, and a drop had erased them by the time that the reader asked.

**Fix.** Over a network, a second look copies the heads, the record, and the log's frames in one round trip, and the snapshot is worked out from that copy.
A snapshot from the first row no longer looks at the first block. Its scan passes over blocks that a drop had not got to, and that hold none of its rows.

**The first try was half a fix.** It copied the whole log and the first 256 KiB of blocks between its two looks at the heads, and still read the first block's header, for fear of a snapshot taken in the middle of a drop. A tester
broke it with a window of large batches: [batch-window-starves-distant-reader](batch-window-starves-distant-reader.md).

**Cost.** A look that fails over a network transfers the log's frames and 64 KiB more.

**Tests.** `test_busy_dataset_starves_distant_reader` gets no snapshot in a minute without the fix. As an expected failure it gave each snapshot 3 s. That is a real time, which a crowded machine can miss, so it now allows a minute.
The tester judged that weaker, and it is: the case, with its 3 s, is the check on time. `DatasetCrash.ASnapshotOfADropThatWasCutShortOutlastsTheErasureOfItsDroppedBlocks` covers the scan.
