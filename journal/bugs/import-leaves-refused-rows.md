# import-leaves-refused-rows

State: fixed.

Found by a model that followed the manual as a newcomer.

**How it showed.** A successful import of 2.6 million rows left `REFUSED 129736`, which would set off the recommended alert.

**Cause.** The import doubled its dataset only once a batch had found it full, and each such batch was counted.

**Fix.** The check of the file sums the bytes of its values, and the dataset grows once, before the first batch, to hold those and an eighth more. The count itself is as it was. If that growth fails or falls short, the import still doubles a full dataset, and that batch is counted. A dataset with a limit of bytes does not grow ahead, since it makes its own room.

**Test.** `test_an_import_that_grows_its_dataset_has_no_row_refused`.
