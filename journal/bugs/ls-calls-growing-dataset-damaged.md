# ls-calls-growing-dataset-damaged

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** While sound datasets were grown, `ls --long` showed `?` for them, or exited with 66.

**Cause.** It read a dataset in the extent that the earlier listing gave, which a growth had since left and erased.

**Fix.** It reads through `LatestEntry` and `unless_deleted`, as the library's readers do.

**Test.** `test_ls_calls_growing_dataset_damaged`.

**Cost.** One more read for each dataset.
