# dataset-drops-keep-pages

State: fixed.

Found by a model that tried the product as a new user would.

**How it showed.** A consumer dropped all but the newest row after every few. No page of the blocks was ever given back: 11 MB stayed after every row had been dropped.

**Cause.** Each erasure began where the last one ended, inside a page. Only a page that one erasure covers whole is freed.

**Fix.** It starts at the page's start, unless the next lap of blocks has come that far. Columns already did so. The same run now keeps 12 KiB.

**Test.** `test_dataset_drops_keep_pages` in `tests/bugs/test_dataset_rows.py`.

**Cost.** Up to a page more of zeros for each drop.

The test first failed with the fix in, because its dataset had 8 MiB, and a domain that small keeps its pages on purpose.
