# interrupted-restore-lists-replaced-files-losses

State: open.

It was among the README's known issues, with no record of its finder.

**How it showed.** A restore of an old copy through a URL was killed, and the latest file was put back and served. The next restore asked for `--accept-loss`, though that file had every row.

**Cause.** Losses wait in the state folder until they have been printed. They are kept by the pool's id, which every copy shares.

**A fix to try.** Note with them which state of the file they belong to, and drop them if a server has a later one.

It is not enough to drop them whenever the servers are in service. A restore that was killed just before it printed them, or that another operator finished, leaves the servers so too, and those losses are real.

**Test.** `test_interrupted_restore_lists_replaced_files_losses` is an expected failure.
