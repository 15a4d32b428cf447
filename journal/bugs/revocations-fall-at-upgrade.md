# The count of revocations falls at an upgrade

A seat's latest revocation is counted by its next joiner. A migration revokes every seat once more, and so replaced those that nobody had counted: `fablock_revocations_total` went from 1 to 0.
The migrator now adds them to the seats' doors. It does so after its own revocations, since until then an old joiner may be writing a door. A migrator that was killed between the two [still lost them](killed-migrator-loses-uncounted-revocations.md).

The test is `test_revocations_fall_at_upgrade` in `tests/bugs/test_counters.py`.
