# idle-start-at-old-place-bars-move-back

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors. The fix of [inspected-old-copy-outcounts-live-file](inspected-old-copy-outcounts-live-file.md) had caused it.

**How it showed.** A server was moved, and its old unit started once more with no client. The live file was later moved back, and was refused though it had every write.

**Cause.** The marks named the latest start, whether or not anybody had written in it. I had put that down as a cost.

**Fix.** They name the stint and the count of the last write.

**Test.** `test_idle_start_at_old_place_bars_move_back`.

**Cost.** That count shares a word of the mark with one flag.
