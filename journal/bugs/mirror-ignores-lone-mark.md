# mirror-ignores-lone-mark

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A lone server refused an older copy of its file. Started as mirror 0, it served that copy and filled the others from it.

**Cause.** The mark was `Lone`'s, and the mirror never read it.

**Fix.** It is the store's now ([the rule](../latest-copy.md)).

**Test.** `test_mirror_ignores_lone_mark` in `tests/bugs/test_old_mirrors.py`.

**Cost.** None.
