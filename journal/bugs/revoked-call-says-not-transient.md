# revoked-call-says-not-transient

State: fixed.

Found by a model that tested the C interface, `run` and the examples.

**How it showed.** A process with no guard was paused past its lease inside `truncate_all`, `read_all` or `Domain::grow`. About one such call in five said that trying again could not help, though it did.

**Cause.** Those calls lock and unlock by themselves, and passed on the error of their own guard. For a guard, a revocation is final.

**Fix.** Each of the three places that takes a guard for a call makes that error a passing one again: `with_all_locked`, `append_all` and `settle`. A refusal for the caller's own dead guard or tie stays final.

**Test.** `TruncatingSeveral.RevokedCallSaysNotTransient` revokes the caller at each step. It fails without the fix.

**Cost.** None.
