# static-program-cancel-leaves-clean

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** Linked with `-static`, a program's cancelled thread still left its domain clean.

**Cause.** [The fix](cancelled-thread-leaves-clean.md) found glibc's field with `dlsym`, which finds nothing there.

**Fix.** A hidden weak reference, which only a static link resolves, comes first. A plain one would tie every dynamic program to glibc's private version.

**Test.** `test_static_program_cancel_leaves_clean`.
