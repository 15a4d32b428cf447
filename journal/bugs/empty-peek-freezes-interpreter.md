# empty-peek-freezes-interpreter

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** If a peek's function made no read while the word server was silent, no other thread ran and Ctrl-C did nothing.

**Cause.** The library then makes one empty read itself, and did so with the interpreter's lock.

**Fix.** The binding makes that read first, as it makes any other.

**Test.** `test_empty_peek_freezes_interpreter` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
