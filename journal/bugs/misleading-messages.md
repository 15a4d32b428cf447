# misleading-messages

State: fixed.

Found by a model that tried 0.5.0 as a platform engineer would.

**How it showed.** `status` offered "17.95 GiB in one piece" while a growth to 12 GiB failed. On `direct`, a joiner was told that none of 64 seats was free while two were taken. `append` said to open a dataset "as one", which the command cannot do. `options.hpp` said that `join_timeout` is how long to try for a seat, but a full region refuses at once.

**Cause.** Each sentence was true of one stripe, one host or the library alone, and left out the rule that the user had met.

**Fix.** The messages name that rule: a domain cannot leave its stripe, a host has only its share of the seats, and `fablock import` adds rows to a dataset. The comment says when an open fails sooner. No command gives each stripe's free space yet.

**Test.** `tests/python/test_refusals.py`.

**Cost.** None.
