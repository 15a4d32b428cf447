# unused-copy-wipes-path-rows

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A new file was copied to three machines, and rows were loaded into one copy by path. Started as mirrors, an unused copy won and wiped them.

**Cause.** Only a server's clients counted as [use](upgrade-to-mirrors-wipes-stripe.md).

**Fix.** A server that takes a file over notes that it was used by path, and starts its log that many visits further on. A file that clients wrote outranks such a file, which outranks an unused one.
Setting the existing flag would have been shorter. But then copies that were made after use by path would equal the one that was served since, and a stripe that was never served from a file would look as if it had been.

**Test.** `test_unused_copy_wipes_path_rows` in `tests/bugs/test_mirror_files.py`, with unused copies and with older used ones.

**Cost.** A word in the ledger, and a bit in a report.

**Later.** Of two used copies, the served one or the one with more visits still won, whatever the other had. Now the mirrors [never choose](../founding-and-losses.md#used-files):
`test_a_file_that_went_on_by_path_is_not_wiped_by_its_served_copy`.
