# pipeline-example-loses-sales-at-rotation

State: fixed.

Found by a model that tried to break the fixes of disks, restores and readers.

**How it showed.** A log was renamed, an empty file took its name, and its writer reopened it 0.2 s later. The sales of that time never arrived.

**Cause.** The fix of [pipeline-example-misreads-log](pipeline-example-misreads-log.md) took an empty new file for proof that the old one was finished.

**Fix.** A worker stays with the old file until the new one has a sale. A name that is missing for a moment counts as an empty file.

**Test.** `test_pipeline_example_loses_sales_at_rotation`.

**Cost.** None.
