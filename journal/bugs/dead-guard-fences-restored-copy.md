# dead-guard-fences-restored-copy

State: open.

It was among the README's known issues, with no record of its finder.

**How it showed.** A process had a region and its restored backup open. Once its guard of the first was revoked, an append to the second gave `revoked`.

**Cause.** `ProcessGuards::of()` groups guards by the table's id, which a copy shares.

**A fix to try.** Tell the two apart by the restore's floor of epochs too. A region that is restored in place must still be fenced by its old guards.

To group guards by the file's name instead would be unsafe: two names of one file, or two routes to one server, would no longer fence each other. The file's identity would do only while the guard's file still has its name, and a dead life no longer has its pool. Neither was built.

**Test.** `test_dead_guard_fences_restored_copy` is an expected failure.
