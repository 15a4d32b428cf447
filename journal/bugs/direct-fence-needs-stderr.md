# direct-fence-needs-stderr

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** In a program whose standard error was closed, the fence command never started.

**Cause.** The shell could not send the command's output there.

**Fix.** If that descriptor is closed, or would be by `exec`, the shell gets `/dev/null`.

**Test.** `test_direct_fence_needs_stderr`.

**Cost.** None.
