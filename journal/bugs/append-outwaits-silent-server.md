# append-outwaits-silent-server

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** An append to a dirty column never returned if its link was cut just after the grant.

**Cause.** Only its release had a bound. The repair and the look at the head had none.

**Fix.** All that follows the grant has one. [Calls that have begun](../deadlines.md) has the rule, the options and the costs.

**Test.** `SilentCall.AppendOutwaitsSilentServer` and `test_append_outwaits_silent_server`.
