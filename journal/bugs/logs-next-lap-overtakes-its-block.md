# logs-next-lap-overtakes-its-block

State: fixed.

**Who found it.** A model that read the code of datasets.

**How it showed.** In a test that puts pages back. Ten rows were on the disk, in a dataset's log. Later appends packed them and went round the log. The disk then had the log's new pages and not the block's, and the ten rows were gone. The restore named the dataset.

**Cause.** By path nothing was synced between a packing and the reuse of the log. [A drop did sync](drop-and-power-loss-erase-synced-rows.md), since its hole reaches the disk far sooner than a block does. Here both are dirty pages of one file, so the power must go in the middle of their write-back, or the disk must reorder it.

**Fix.** The log's head passes no row until the extent, the record and the head line have been synced. Only that head frees room for the next lap, so the rule also holds for stewards, and after a packer's death.

**Test.** `PowerLoss.LogsNextLapOvertakesItsBlock`. Its disk hears each sync, and then gives back 200 mixtures of the pages that were not synced. The old test put back pages whatever had been synced, so no fix could pass it. It remains as `UnwrittenPages.BlocksThatAreLostBehindTheLogAreNamed`. The new disk also found [a bug of the restore](later-block-hides-logs-synced-rows.md).

**Cost.** By path on a disk, each packing makes three syncs under the lock, which no timeout ends. The first of them also waits for any large appends that the kernel has yet to write. Single rows from one Python process on ext4, in thousands a second, in three runs each on a shared machine:

| Dataset | Before | After |
|---|---|---|
| 64 KiB | 82-100 | 35-41 |
| 1 MiB | 90 | 81-86 |
| 256 MiB | 93-106 | 89-93 |

This disk syncs in a fraction of a millisecond. A slower one costs small datasets far more, since one of 64 KiB packs for each 3 KiB.

**Not chosen.**

| Option | Verdict |
|---|---|
| Sync a peer's first packing | It saves the rows that a close had synced, and not those that the kernel has written since |
| Sync with no lock, before the log comes round | The writers would have to share how far the log was packed at the last sync, which nothing stores |
