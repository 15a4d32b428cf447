# init-adopts-other-users-file

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Another user had left an empty file, and a dangling link. Root's `init` formatted the first in place, with that user's mode, and made its file where the second pointed.

**Cause.** Anything blank was taken for free, and `O_CREAT` follows links.

**Fix.** A blank file of another user's counts as occupied. Another user's link is followed only to an existing region. One's own link to where the region is to be still works. A mirror with no file opens its name in the same way.

**Test.** `test_init_adopts_other_users_file` in `tests/bugs/test_strangers_files.py`.

**Cost.** An empty file that was made ready for another user needs `--force`.
