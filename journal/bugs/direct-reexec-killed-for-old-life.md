# direct-reexec-killed-for-old-life

State: fixed.

Found by a model that tried to break the fixes. The release has it too, and its manual warned of it.

**How it showed.** A daemon on `direct` called exec and opened the table again, while its neighbour was paused. The neighbour resumed, revoked the old life, and killed the new program.

**Cause.** An exec keeps the number and the start time, and the new program wears the same badge. `fence_process` sent its signal before it asked whether the old life's [presence](../presence.md) had gone.

**First fix.** It asks first. That left an overlay, where presence proved nothing, and a quarter of the runs in which the neighbour resumed the moment that the new program had joined: the old life's lock was still there.
Our first guess, that the new life was taken for exited, was wrong. [presence.md](../presence.md#it-lingers) has the reason.

**Fix.** The new program ends its predecessor's lives itself, before it wears the badge. A revoker looks for the badge, and then again at whether the life is over, so it cannot see the new badge beside the old life.
An occupant notes its program beside the seat's latch: a digest of the random bytes that the kernel gives each `exec`. A revoker that was told of an exit sends no signal at all, since the thread with the badge may be the last of an `exec`'s
to end. If it was told wrong, the silence kills later.

| How to know a life for a predecessor's | Why not |
|---|---|
| It has this process's name, and is not in this library's list | A process may hold two copies of the library, which would revoke each other |
| No thread of ours wears the badge yet | A shortage of descriptors looks the same |
| A nonce in the badge | The region would then choose part of the badge, and could match another region's |

**Test.** `test_direct_reexec_killed_for_old_life`, in which a reader's lock stands for the lingering one, and `Suspects.APeerThatIsReportedToHaveExitedIsNotKilled`.

**Cost.** A join reads its host's occupants once more. A program that comes back under another host's name does not end its old life, and relies on presence as before. A revoker that has decided to kill a silent peer just before
its `exec` still does, as it would have a moment earlier.
