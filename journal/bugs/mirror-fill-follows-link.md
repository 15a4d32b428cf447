# mirror-fill-follows-link

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A link named `pool.blank` made a mirror truncate an unrelated file, and fill it with the region's rows.

**Cause.** It opened that name with `O_TRUNC`. It also gave the new file the owner of whatever had the region's name.

**Fix.** It makes its draft as a format does: it deletes the name, and creates the file with `O_EXCL`. It takes over the access only of a file of its own user's or root's.

**Test.** `test_mirror_fill_follows_link` in `tests/bugs/test_strangers_files.py`.

**Cost.** A mirror that root runs replaces another user's damaged file by one of root's.
