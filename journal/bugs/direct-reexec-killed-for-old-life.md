# direct-reexec-killed-for-old-life

State: partly fixed.

Found by a model that tried to break the fixes. The release has it too, and its manual warned of it.

**How it showed.** A daemon on `direct` called exec and opened the table again, while its neighbour was paused. The neighbour resumed, revoked the old life, and killed the new program.

**Cause.** An exec keeps the number and the start time, and the new program wears the same badge. `fence_process` sent its signal before it asked whether the old life's [presence](../presence.md) had gone.

**Fix.** It asks first.

**Still open.** Where presence proves nothing, as on an overlay, the process is still killed. So it was in a quarter of the runs in which the neighbour resumed the moment that the new program had joined, at a load of 60: the old life's
lock was still there. It was always gone after a reading of `/proc/locks`, which takes 20 ms. We believe that the kernel drops the old mappings late, and did not prove it. Our first guess, that the new life was taken for exited, was wrong.
A revoker that has seen the lifeline cut could wait for the presence to go instead of killing, but must then be sure to kill in the end.

**Test.** `test_direct_reexec_killed_for_old_life`, whose "at once" is an expected failure. Its first form passed without the fix, since it looked before the killed process had been reaped. The finder's script passes. No new tester has tried.
