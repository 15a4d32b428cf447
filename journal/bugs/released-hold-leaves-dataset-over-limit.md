# released-hold-leaves-dataset-over-limit

State: fixed.

**Who found it.** A model that built a pipeline from the manual.

**How it showed.** A hold ended after it had kept a dataset over its limit. The dataset stayed that large until its next block was written.

**Cause.** Only a write of blocks dropped rows.

**Fix.** The end of a hold now has the dataset's lock, and drops what the limit asks for. If the holder dies instead, the timekeeper does that after the next row.

**Test.** `test_released_hold_leaves_dataset_over_limit`.

**Cost.** A release may wait up to a second for that drop.
