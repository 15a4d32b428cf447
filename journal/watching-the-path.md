# Every grant and receipt still asks about the path

## The problem

A peer that opened its region by path promises that [nothing more is confirmed once the path no longer leads to the file](../docs/fabric.md). It keeps that promise with a `stat` after its last write and before each answer.
That was the largest cost of the fixes of 0.5.0. Of the 16 µs of processor time that a lock, an append and an unlock take, the system calls have 1.9.

## What was tried

inotify watches the file and each folder above it, and `/proc/self/mountinfo` the mounts. An io_uring polls both, and never runs its deferred work. So whoever unlinks, renames or mounts sets that ring's flag for pending work, in our memory,
inside their own system call. No thread of ours has to run, and an answer only reads the flag. `bench/alternatives/path-watch.patch` has it, with both programs that tested it.

| | With `stat` | With the watch |
|---|---|---|
| Processor time for a lock, an append and an unlock | 15.6-16.2 µs | 13.4-13.7 µs |
| `lock` beside 32 busy programs, with no other change: thousands a second, of 400 | 167-180 | 207-330 |
| The same, with [the new ways of waiting](waiting-on-memory.md) | 396-397, at a p99 of 19-50 ms | 398, at 15-29 ms |

The first test took the name away in five ways, and appended once that call had returned. None of 400 appends was confirmed, so we took the watch to be as good as `stat`.

## Why it is not used

The promise does not speak of the renamer's return. The kernel makes a rename visible first, and tells inotify afterwards. So the second test had one thread call `stat` until it saw the change, and then read the flag at once.
These are 300 trials each, on tmpfs and on ext4, with Linux 7.3 on a crowded machine.

| How the path was lost | Trials in which the flag was still down | For up to | After the call had returned |
|---|---|---|---|
| The file was unlinked, or renamed | 0 | | 0 |
| A mount covered its folder, in a mount namespace of its own | 0 | | 0 |
| Another file was renamed over it | **149, 161** | 8 µs | 0 |
| Its folder was exchanged with another | **191, 210** | 12 µs | 0 |
| A link on the way was replaced | **69, 41** | 17 µs | 0 |

A whole append fits into 17 µs. Nothing bounds that time, since the renamer can lose its core there, or its virtual machine can. So one program could see the new file, tell another, and that one could still have a row confirmed in the old file.
With `stat` this cannot happen. The three ways that fail are those by which files are replaced on purpose.

We found nothing that tells of a rename before it can be seen. A lease would, but it is refused on a file that others write, and it would make every rename wait for a paused peer. An `fstat` of the open file is cheaper than a walk of the path, but misses the folders and the links.
Neither was built. Nor was watching again after an event, since it could not have mended this.

The watch has other costs too. It takes three descriptors and one of the user's inotify instances for each peer. It is of no use under a filter of system calls, which most containers have.

The rate beside busy programs holds without it. If a user would take "once the call that changed the path has returned" for the promise, the patch is worth 2.3 µs a call.
