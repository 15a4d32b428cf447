# lock-names-leak-memory

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A service locked one name for each job. Names that `remove_all` or another peer deleted each kept about 1.3 KB for good.

**Cause.** `Table.lock` remembered the handle of every name.

**Fix.** It forgets them all once it has 8,192.

**Test.** `test_lock_names_leak_memory` in `tests/bugs/test_interpreters.py`.

**Cost.** A program that goes round more names than that looks each up again.
