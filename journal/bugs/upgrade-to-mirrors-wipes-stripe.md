# upgrade-to-mirrors-wipes-stripe

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Two machines each had a copy of a format 1 file, and each served one stripe of it. Started as mirrors, one stripe's unused copy was
elected and wiped the used one.

**Cause.** Every migrated stripe began at the same position, used or not, so the preferred mirror won.

**Fix.** A used stripe goes on from its old log's position, and its ledger says that it was written. Positions alone would not do: a copy that a lone
server has merely started on a few times has a higher term. So an unwritten file counts as empty beside a written one, even one that has a fault. See
[Founding, and the loss of two disks](../founding-and-losses.md).

**Test.** `test_upgrade_to_mirrors_wipes_stripe` in `tests/bugs/test_mirror_files.py`, on files that 0.1.0 saved.

**Cost.** One bit in a report. Two files that were both written were [a bug of their own](stale-stripe-wipes-moved-one.md).
