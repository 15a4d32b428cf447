# batch-window-starves-distant-reader

State: fixed.

**Who found it.** A model that tested the fixes of flushes and datasets.

**How it showed.** After the first fix of [busy-dataset-starves-distant-reader](busy-dataset-starves-distant-reader.md), a writer kept a sliding window of 300 batches of 512 KiB. For a reader 20 ms away, 9 of 18 snapshots timed out after 3 s.

**Cause.** The first block moved by more than the copy covered, and was always erased before the reader could look at its header. The copy also compared the whole line of heads, two of whose words change with every block, across a transfer of over 1 MiB.

**Fix.** Told with that bug. Only the first row and the first block are compared now, and the frames are fetched after the comparison. The tester's ten snapshots then took 0.46 to 0.50 s each.

**Test.** `test_batch_window_starves_distant_reader`. At a round trip of 20 ms it passed without the fix too, in 40 s, since the writer stalls now and then on a busy machine. At 100 ms it fails.
