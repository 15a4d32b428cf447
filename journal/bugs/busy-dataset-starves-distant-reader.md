# busy-dataset-starves-distant-reader

State: fixed.

**Who found it.** A model that tested the clients.

**How it showed.** Beside a writer that appended large rows, or dropped old ones 50 times a second, a reader 20 ms from the server got no snapshot until the writer happened to stall, and `cat` could hang.

**Cause.** That of [truncations-hang-distant-reader](truncations-hang-distant-reader.md), and more: a snapshot also reads the log's frames and the first block's header, and a drop had erased them by the time that the reader asked.

**Fix.** Over a network, a second look copies the heads, the record, the whole log and the first 256 KiB of blocks in one round trip, and the snapshot is worked out from that copy.

Skipping the first block's header, when a snapshot starts at the first row, would have saved copying blocks. But a drop moves the first row before the first block, so a snapshot taken between the two would start in a block that is then
erased, and fail though all of its rows were there.

**Cost.** A look that fails over a network transfers up to 1.25 MiB.

**Test.** `test_busy_dataset_starves_distant_reader`, which gets no snapshot in a minute without the fix.
