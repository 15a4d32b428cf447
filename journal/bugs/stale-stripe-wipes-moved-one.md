# stale-stripe-wipes-moved-one

State: fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** A stripe was moved to another machine, and the first went on serving its stale copy, which nobody called. It was restarted once more. When both became mirrors, the stale copy was elected and wiped the live one.

**Cause.** Both files were [written](upgrade-to-mirrors-wipes-stripe.md), so Raft's order decided. But a lone server's term counts its starts, idle ones too.

**Fix.** Before the founding, mirrors with written files send each other their terms' names and their last write. One that lacks another's last write counts as empty. If each lacks the other's, both wait and say so.
The last write is the last entry that opens no term, so the ledger needed no new field, and files of format 2 have all that it takes.

**Test.** `test_stale_stripe_wipes_moved_one` and its neighbours in `tests/bugs/test_mirror_founding.py`, and `Losses.StaleStripeWipesMovedOne`.

**Cost.** A bit in a report, and up to 4 KiB after it while two files are written. A stale copy that was only joined, as by `cat`, makes the operator choose. So does one that was started 256 times since its last write.

**What was weighed.** The index of the last write alone picks the right file when one was idle, and silently wipes one when neither was. The marks' stints start afresh where a file is moved to.

**What is left, by reading.** A follower stores "founded" before its copy begins, and from then on Raft's order decides again. That matters only if both mirrors restart, and the leader's first entry had not reached its disk.
