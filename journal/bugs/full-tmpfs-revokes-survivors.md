# full-tmpfs-revokes-survivors

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A peer died while the tmpfs was full, and each survivor lost one life after another.

**Cause.** The sweep read a page of mailboxes that was still a hole, and a failed read ends the life.

**Fix.** That read no longer fails: see [faults-in-a-mapping.md](../faults-in-a-mapping.md).

**Test.** `test_full_tmpfs_revokes_survivors`.

**Cost.** None of its own.
