# stale-stripe-wipes-moved-one

State: fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** A stripe was moved to another machine, and the first went on serving its stale copy, which nobody called. It was restarted once more. When both became mirrors, the stale copy was elected and wiped the live one.

**Cause.** Both files were [written](upgrade-to-mirrors-wipes-stripe.md), so Raft's order decided. But a lone server's term counts its starts, idle ones too.

**Fix.** Mirrors [never choose between used files](../founding-and-losses.md#used-files). Unless those have the same last write, all three wait and say what to do.

**The first fix** compared ancestry, by the names of the last 256 terms. After 260 idle starts it took two files for parted. And a follower stores "founded" before its copy begins, so if both mirrors restarted before the leader's
first entry was on disk, Raft's order decided again.

**Test.** `test_stale_stripe_wipes_moved_one` and its neighbours in `tests/bugs/test_mirror_founding.py`, and `Losses.StaleStripeWipesMovedOne`.

**Cost.** 16 bytes in the state, and in a used file's reports until the founding. The operator has to move the stale file away.

**What was weighed.** The index of the last write alone picks the right file when one was idle, and silently wipes one when neither was. The marks' stints start afresh where a file is moved to.
