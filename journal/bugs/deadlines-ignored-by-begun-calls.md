# deadlines-ignored-by-begun-calls

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A creation, removal, growth, truncation or `append_all` with a timeout of 0.5 s never returned if its link was cut partway.

**Cause.** The deadline bounded only the wait for locks.

**Fix.** They give up after 2 s of silence, and say that the outcome is in doubt. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

**Test.** The suite `DeadlinesIgnoredByBegunCalls`, and `test_deadlines_ignored_by_begun_calls`.
