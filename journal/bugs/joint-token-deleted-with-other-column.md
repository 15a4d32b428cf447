# joint-token-deleted-with-other-column

State: open.

**Who found it.** A model that tested the fixes of Python and fences, from another tester's lead.

**How it showed.** After `append_all([a, b])` or `submit_all`, `b` was removed. `settle` then failed with `deleted`, though `a` still had the row. That is no wrong verdict, but a row in doubt could never be settled. The manual said only "once the column is gone".

**Cause.** The token names the decider, which is the column with the lowest epoch, and `domain_of()` in `src/column/token.cpp` asks only for that one.

**Why it is open.** Nothing was built. A token has one column's index, generation, epoch and position, and the decider's log of cuts goes with its domain. To name the first column instead would move the failure to that column's removal. To name them all needs a new form of token, which C's `fablock_token` fixes.

**What changed.** The manual and the header say which removal gives `deleted`.

**Test.** `test_joint_token_deleted_with_other_column`. Its case `quiet` removes the decider, and is an expected failure. Its case `busy` removes the other column, and passes.
