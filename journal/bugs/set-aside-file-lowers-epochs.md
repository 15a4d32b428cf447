# set-aside-file-lowers-epochs

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** After a return to a backup, the original file was moved back. It was taken without a word, and the epochs fell.

**Cause.** A mark of another pool id was ignored, and every backup has a new id.

**Fix.** Marks rank files of any id by their restore numbers ([the rule](../latest-copy.md)).

**Test.** `test_set_aside_file_lowers_epochs` in `tests/bugs/test_old_copies.py`.

**Cost.** An unrelated, older region that is moved under the name is refused too, until the mark is deleted.
