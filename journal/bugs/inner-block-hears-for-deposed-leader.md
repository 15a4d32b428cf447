# inner-block-hears-for-deposed-leader

State: fixed.

**Who found it.** A model that tested the fixes of fences and `run`.

**How it showed.** A leader locked one item after another, and every guard had a callback that unlocked it. After a loss the item's block ended. The next item's lock succeeded, and its row landed behind the next leader's.

**Cause.** Letting go of any emptied guard counted as having heard of [every loss](callbacks-drop-lets-leader-lock-untold.md).

**Fix.** It counts only for that guard.

**Test.** `test_inner_block_hears_for_deposed_leader`.

**Cost.** Such a leader's next lock gives `revoked` once.
