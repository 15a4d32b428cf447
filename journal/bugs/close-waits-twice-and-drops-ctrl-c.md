# close-waits-twice-and-drops-ctrl-c

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** With a row waiting for a held column, `close()` or the exit took 20 s. A Ctrl-C in the second half was swallowed.

**Cause.** Python flushed for 10 s, and dropping the last handle then waited 10 s more, where no signal is heard.

**Fix.** Both share one deadline, so the first wait, which hears signals, is the only one.

**Test.** `test_close_waits_twice_and_drops_ctrl_c` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
