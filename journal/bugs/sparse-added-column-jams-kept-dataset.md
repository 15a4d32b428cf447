# sparse-added-column-jams-kept-dataset

State: fixed.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** A dataset had a limit of bytes at or near its domain's size, and an added column that few rows used. Once its ring was full, every batch of 200,000 rows failed with `column_full` and nothing was dropped. Batches with a value in every row, which are larger, all went in.

**Cause.** A large append first checked its size in Arrow against the free room, as if that were a lower bound. Since a block stores nothing of an added column that has only nulls in it, that is no bound. The rehearsal of the write found the true size and dropped just enough, and the real write then failed the first check again. So one of this round's fixes brought the bug.

**Fix.** The first checks use `Bulk::least_bytes`, which leaves out an added column that has any null. The same mistake refused a sparse batch as too large for an empty dataset in which it fitted.

**Test.** `test_sparse_added_column_jams_kept_dataset` and `test_a_sparse_batch_is_judged_by_what_it_stores`.

**Cost.** A sparse batch that does not fit may write some blocks before it finds that out. They are erased, as those of any refused write are.

**The attempt to break it.** 12,160 random sparse batches gave no jam and no changed value.
