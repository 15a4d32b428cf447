# direct-cloned-child-writes-late

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** On `direct`, a child made by `_Fork()` opened a table of its own and paused. The revoker killed its parent instead, took that for a fence, and
the child's write landed on the next owner's bytes.

**Cause.** The process's number was cached, and renewed only by a fork handler, which `_Fork` and `clone` do not run. `ForkCheck` counted forks with a handler too,
so such a child could also write through its parent's guards.

**Fix.** `ThisProcess` keeps the number in a page that the kernel zeroes in every child (`MADV_WIPEONFORK`), and looks again when it finds zeros. `ForkCheck` compares
its generation, which is higher than any ancestor's, since a process may be given a dead ancestor's number. Asking the kernel at each access would have cost a system call
on the path of every load and store.

**Tests.** `test_direct_cloned_child_writes_late` and `test_a_cloned_child_cannot_use_its_parents_guard`.

**Cost.** One more load in each check.

**What is left.** Other fork handlers still do not run in such a child. If its parent had threads, it may find a mutex taken, as POSIX warns.
