# added-columns-first-row-ignores-deadline

State: fixed, except in `fablock.aio`.

**Who found it.** A model that went by public bug reports on other systems.

**How it showed.** A row named a column that another program had added, while the server was silent. The call gave `timeout` after 3 s whatever its deadline, and
blocked an event loop meanwhile.

**Cause.** The look at the schema had a fixed patience.

**Fix.** The look has the call's deadline, and obeys stops and signals. In `aio` it still blocks the loop, for 3 s at most.

**Test.** `test_added_columns_first_row_ignores_deadline`. `test_added_columns_first_row_lets_the_loop_run_and_keeps_its_place` is an expected failure.

**Cost.** A relative timeout counts anew after the look, so two outages running can take twice as long.

**What else was tried.** We had a task make the look, and then placed the rows a second time. That [lost a stream's rows](aio-schema-look-uses-up-stream.md) and [let
other rows pass](aio-row-behind-schema-look-is-read-late.md), so it was undone. A sound fix needs a place in the queue for rows that have been copied but not yet
encoded.

We looked again at keeping such rows in a line of the binding's own, ahead of the queue. Every later append, flush, unlock, close and exit would have to wait for that line, and each row would need the fence of the moment of its call. So the place belongs in the queue itself, as a job that has no rows yet. That was not built.
