# su-option-with-a-p-hides-job

State: fixed.

Found by a model that tested the last fixes. The fix of [pty-login-outlives-killed-run](pty-login-outlives-killed-run.md) had brought it back from the release.

**How it showed.** Under `run -- su - -wPATH root -c WORK`, both processes of `run` were killed, and the work ran on beside the next owner.

**Cause.** Any word with one dash and a capital P passed for the option that asks for a terminal, even if the P was in another option's value.

**Fix.** The letters count only up to the first that takes a value.

**Test.** `test_su_option_with_a_p_hides_job`, which fails without the fix in both of its forms.

**Cost.** None.

**Since 0.4.** That fix is gone with the rest of the guessing: a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md).
