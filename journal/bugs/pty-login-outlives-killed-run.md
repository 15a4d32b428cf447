# pty-login-outlives-killed-run

State: fixed.

Found by a model that tested the last fix of [su-hides-job-from-revoker](su-hides-job-from-revoker.md), which brought it in.

**How it showed.** Both processes of `fablock run ... -- runuser --pty ...` were killed, with no peer on the host. The work used to end at once, and now ran on.

**Cause.** We kept `runuser` alive because its death stops nothing. With `--pty` its death hangs up on the work.

**Fix.** With that option it dies with the keeper, as before.

**Test.** `test_pty_login_outlives_killed_run`, which failed before.

**Cost.** Under `su - --pty`, work that ignores the hang-up has no marked ancestor, as before.

**Since 0.4.** That fix is gone with the rest of the guessing: a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md).
