# logs-next-lap-overtakes-its-block

State: open.

**Who found it.** A model that read the code of datasets.

**How it showed.** In a test that puts pages back. Ten rows were on the disk, in a dataset's log. Later appends packed them and went round the log. The disk then had the log's new pages and not the block's, and the ten rows were gone. The restore named the dataset.

**Cause.** By path nothing is synced between a packing and the reuse of the log. [A drop does sync](drop-and-power-loss-erase-synced-rows.md), since its hole reaches the disk far sooner than a block does. Here both are dirty pages of one file, so the power must go in the middle of their write-back, or the disk must reorder it.

**What would fix it.** Nothing has been built.

| Option | Verdict |
|---|---|
| Sync each packing's blocks | It is the only whole fix. Every append by path would then wait for the disk under the lock, once for each 768 KiB at best, and for each 3 KiB in a dataset of 64 KiB |
| Sync a peer's first packing | It saves the rows that a close had synced, and not those that the kernel has written since |
| Sync with no lock, before the log comes round | The writers would have to share how far the log was packed at the last sync, which nothing stores |

**Test.** `UnwrittenPages.LogsNextLapOvertakesItsBlock` requires the name, and is an expected failure for the rows.
