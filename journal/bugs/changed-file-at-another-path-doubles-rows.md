# changed-file-at-another-path-doubles-rows

State: open.

Found by a model that followed the manual as a newcomer.

**How it showed.** An import was killed halfway. A line was added to a copy of its file, in another folder. The import of that copy exited with 0, and doubled about 100,000 rows. The manual said that such a file is refused.

**Cause.** An import's source is named after the file's checksum and its path. A changed file is recognised only by the path.

**Fix.** None. To refuse every import beside an unfinished one would stop imports of several files at once. The source's name could also have a checksum of the file's first rows, which would recognise a copy that was changed further on.

**Test.** `test_changed_file_at_another_path_doubles_no_row`, an expected failure.
