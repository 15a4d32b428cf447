# append-in-a-tasks-batch-outwaits-silent-server

State: fixed.

**Who found it.** A model that tested the core once saw an `append` end 3.9 s past its deadline, and kept no record. The model that followed that lead found this by reading, and showed it in the simulator. Whether it is what the tester saw is not known.

**How it showed.** An `append` with a timeout of 100 ms stood behind a submission. The server fell silent for 8 s, and the call took all of them. The manual allows 2.5.

**Cause.** A task took both rows for one commit, and a task has no deadline. The column had come round, so it read the head before it stored the second row. A caller could leave a row that was still queued, or one that had its token, but not one in between.

**Fix.** The writer and the caller now race for such a row with one atomic word of the process. If the caller wins, the row is left out and ends `not_committed`. If the writer does, it has its token before its first store, which may wait too, and ends `unknown`.

**Test.** `Bystanders.AppendInATasksBatchOutwaitsSilentServer` stalls the stripe at each moment, and checks the outcome against the column.

**Cost.** A compare-and-swap in place of a store, for each job. It was not measured. An `aio.append` of a dataset's large batch that is stopped while its blocks are stored still waits for them.
