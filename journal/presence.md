# Proving that a process can store no more

The proof used to be that its number had exited. That needs one PID namespace and no debugger, and it comes only once the kernel has freed
the process's memory. Two proofs were added. Neither rests on a clock, and where one is missing the old ones still apply. No speed was
measured: each attachment costs an `open`, a lock and an `mmap` more, and nothing changes on a lock's path.

## Past running

A thread with `PF_EXITING` never leaves the kernel again, and any user can read that flag. A listing of threads can miss one, so the proof
counts: those that are exiting both before and after the kernel's own count must make up that count. It holds under a debugger, and
before a large address space is freed.

## Presence

Each attachment locks its seat's byte through a descriptor of its own, maps that with `MADV_DONTFORK`, and closes it. The lock then ends with
the address space, at an exit or an `exec`.

| Option | Outcome |
|---|---|
| A lock for writing, which no reader can feign | Built, and undone. A reader's blocking `lockf` of the file then waited for as long as any peer lived, and `test_read_lock_blocks_reclaim` hung |
| A lock for reading | Kept. Only its absence is evidence. A reader can hide that, which takes this proof away and no other |
| Any file system on which the lock outlives the `close` | Not built. An overlay maps the file beneath it and drops the lock, but a child that is being spawned would keep it just long enough to pass that check |
| tmpfs, ext4, XFS and btrfs, and that check too | Kept |
| On an overlay, the descriptor itself, kept open | Kept for `direct`, whose note names the mount. A program that closes it has closed the medium's too |

A lock that was never taken looks like one that has gone. On `direct` the occupant leaves a hash of its name, its life and its node beside
the seat's latch, and the proof needs that to match. Behind the shim several processes can attach to one seat, so it is the other way round:
one that shows no presence records its life before its first store. Both words were zeros before, so nothing migrates.

### It lingers

A presence sometimes outlasted its process, though that had been reaped. We timed that on Linux 7.3 at a load of 40, with 25 kills each:

| The process | Its lock stayed for |
|---|---|
| Killed just after it had joined | 57 to 144 ms |
| The same, with `PR_FUTEX_HASH` set to no table of its own | 0 ms |
| Killed half a second after it had joined | 0 ms |

So it is the table of futexes, which the kernel resizes as a process starts threads, that keeps the address space. That errs on the safe side. But nothing may take a presence
for proof of life: a joiner waits before it refuses, and an `exec` [does not rely on it](bugs/direct-reexec-killed-for-old-life.md).

## Switched out

Behind the shim a living thread needs only to have lost its processor. `/proc` shows that of one that sleeps or has moved. One that a real-time thread has pushed off looks as if it ran.

| Proof | Outcome |
|---|---|
| The revoker moves to that processor | Replaced. It stopped beating while it queued there |
| Another thread does, at the highest real-time priority if it may | Kept. Not under a filter of system calls or `RLIMIT_RTTIME`, either of which may kill for it |
| The processor's idle count has changed | Kept, where the move is refused. The count stands still while a thread runs, so no clock is trusted. Containers may be shown an invented `/proc/stat`, but that is of another file system, which `statfs` tells |
| `membarrier` | Not built. It restarts the sequences of the caller's own process alone |
| Moving the victim | Not built. It changes another program's affinity, and a revoker may die before it has put that back |

## What remains

Each node of a device has its own locks, and so has each mount of an overlay. A container that comes back with a new one proves nothing.
