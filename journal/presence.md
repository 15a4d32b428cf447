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
| A processor's idle time, as proof of a switch | Not built. Containers may be shown an invented `/proc/stat`, and a busy processor has none |

A lock that was never taken looks like one that has gone. On `direct` the occupant leaves a hash of its name, its life and its node beside
the seat's latch, and the proof needs that to match. Behind the shim several processes can attach to one seat, so it is the other way round:
one that shows no presence records its life before its first store. Both words were zeros before, so nothing migrates.

## What remains

- Each node of a device has its own locks, so a container that comes back with a new one proves nothing.
- A joiner that dies holding a seat's latch has left no note yet. Other PID namespaces cannot free that seat.
- A thread that a real-time one has pushed off its processor is alive and runnable, and `/proc` shows it as if it ran. A visit is the only
  proof, and it queues there too. `test_real_time_thread_stalls_revoker` shows it. Visiting on another thread would keep the revoker beating, but
  would not hasten the takeover.
