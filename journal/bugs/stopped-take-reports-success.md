# stopped-take-reports-success

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Under a requested Stop, `Receipts.take(None)` returned an empty list at once, each time, so a collector's loop spun.

**Cause.** The library gives a count of 0 at a deadline, and a Stop looks like one. The binding made its own timeout of that, outside the place where timeouts become `cancelled`.

**Fix.** It raises `Cancelled`. A take with no time to wait still succeeds.

**Test.** `test_stopped_take_reports_success` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
