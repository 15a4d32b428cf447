# changed-file-at-another-path-doubles-rows

State: partly fixed. A copy whose first row has changed too is not recognised.

Found by a model that followed the manual as a newcomer.

**How it showed.** An import was killed halfway. A line was added to a copy of its file, in another folder. The import of that copy exited with 0, and doubled about 100,000 rows. The manual said that such a file is refused.

**Cause.** An import's source was named after the file's checksum and its path. A changed file was recognised only by the path.

**Fix.** The name also has a hash of the first row's values. A file is refused while an import with the same first row has added rows and is not finished, whatever the path, and from a pipe too. `--again` overrules that. It then leaves the other import's source alone, since that may be of a different file which is yet to go on.

| Recognise a changed file by | What goes wrong |
|---|---|
| Any unfinished import | Files cannot go in side by side |
| Its first bytes | A long header makes all files alike. Other line ends hide a copy, and so does Parquet's encoding |
| Many first rows | An edit among them hides a copy, and so does a cut |
| **Its path or its first row** | Different files with one first row must go in one after the other. A copy at another path whose first row differs is not recognised, which the manual says |

**Test.** `test_changed_file_at_another_path_doubles_no_row`. What is left is the expected failure `test_copy_with_another_first_row_doubles_no_row`.
