# refused-run-waits-for-ever

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A user who may only read a served file was told that no seat was free, and `run` tried for ever.

**Cause.** A seat's attachment reports any end as a revocation, which a joiner takes for a lost seat.

**Fix.** If the life turns out not to be revoked, the joiner asks once more with no seat, and passes a refusal on. Changing what an
attachment reports would have reached repair lives too.

**Test.** `test_refused_run_waits_for_ever`.

**Cost.** One more connection, after a seat was lost in that way.
