# status-vouches-for-mark-with-no-inode

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** The state folder's disk had no inode left. No second mark was made, and `status` said `apart`.

**Cause.** By path, `status` judges by the folder's rights and free blocks.

**Fix.** It judges by its free inodes too.

**Test.** `test_status_vouches_for_mark_with_no_inode`.

**Cost.** None. As on a full disk, it may say `not_kept` of a mark that was made earlier.

**Not tried.** A user's exhausted quota should still pass, by a reading of the code. Looking for the mark itself would cover that.
