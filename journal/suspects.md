# The region hints, and the kernel proves

A region names processes: the occupant of a `direct` seat, and the job of a `fablock run`. A run of bugs came from believing a name, a
scan of `/proc` or a lock on the region's file more than it deserved. Each has its file in [bugs/](bugs). This page has the designs. No
speed was measured for any of them: they are on the paths of joining, revoking and formatting, and none is on a lock's.

## Who takes a seat on `direct`

It was a lock on a byte of the medium. That lock belongs to an inode, so a container with its own node of a device has its own locks. Any
reader can deny it. And another host's format cannot see it.

| Option | Outcome |
|---|---|
| A file of locks, in `/run` for a device | Not built. The container that has its own node has its own `/run` |
| A robust `pthread_mutex_t` in the control plane | Not built. It survives no restart, and its holder follows pointers that any writer of the region can set |
| Compare-and-swap on the occupant's life, then write the name | Not built. Between the two nobody knows whom to wait for, and a paused winner later overwrites its successor's name |
| Each word of the name tagged with its life | Not built. It needs no lock at all, but doubles the line, which has no free bit |
| A latch: one word that names its holder | Kept |

The latch has 22 bits of process number, 21 of PID namespace, 20 of boot and one for [its presence](bugs/direct-container-killed-joining-loses-seat.md). It is taken from a holder only when that has exited, or on a
device when its boot is over. It lies at the end of the control plane, at the same address whatever the number of seats and hosts. Earlier
formats left zeros there, so nothing migrates. A format posts its requests and reads the latch; a joiner takes the latch and reads the
requests. A holder that the format finds is fenced like an occupant.

What remains:

- A joiner that dies holding the latch, for a fraction of a millisecond, and whose presence cannot be seen, keeps that one
  seat from other PID namespaces until a restore or a restart.
- A machine that is none of a device's hosts has no row to post in. It refuses to format while a latch is held, but cannot bar a joiner that
  comes a moment later.
- A tool with no seat that is paused between its look at the pool's id and its post, across a whole format of a device, can still write
  one word by the old layout. This is from reading; nobody has shown it.

## Whom a revoker may kill on `direct`

| Proof that a process is the peer | Outcome |
|---|---|
| `/proc/PID/maps` has the region | Not built. A second node has another inode, and it needs the right to trace, which a service that has dropped its privileges does not grant even to its own user. Its locks would never be freed |
| `/proc/PID/fd` | Not built, for the second reason |
| A POSIX lock, whose holder `F_GETLK` names | Not built. Any `close` of the file drops it |
| A thread's name | Kept. Only the process can set it, and anybody can read it |

Every seated process already had a fencer thread. Its name is now 42 bits of the kernel's number for the medium: the device's number, or
the file's inode and time of birth. So a peer of one region cannot be killed through another, nor through a copy.

A missing badge is not a death: a dying process loses its threads one by one. So the revocation waits, and says why. The one exception is
for `exec`, which used to be answered with a kill: a whole list of mappings with no writable shared one proves that the process can store
nothing. A paused peer of an earlier release has no badge, and has to be killed by hand.

## Ending a job

`JobName::end` now says whether the job is known to have gone. If it is not, an exit shortens no lease.

The keeper and the front are subreapers, so they kill their own children until none is left. That list is short, and has what `hidepid`
hides. An outsider has only the marks. It lists `/proc`, and then goes on through the numbers given out since, which `/proc/loadavg` ends
with, until it has caught up. A child has a later number than its parent, so a script that replaces itself is met alive in one of them.
What it finds is stopped at once and killed after the family has been read. A control group would be simpler, but needs rights that
`run` does not ask for.

**What cannot be fixed.** If both guardians are dead and the command is on another machine or hidden, it looks the same as one that has
died. Either it may overlap the next owner or a dead worker's lock is never freed. The lease decides, and `FABLOCK_EPOCH` is the guard.

A mark is a digest that includes the table's id, so [a seat cannot name a job of another region](bugs/seat-names-another-regions-job.md).

## Locks that a reader can take

Only a lock for writing now counts as evidence, and a reader cannot take one. A reader can still deny one. The seat's lock is gone, and a
puncher that gets none stores zeros.

**A server** that meets a reader's lock [goes by a word of the file](bugs/read-lock-blocks-server-start.md). A file of locks that only writers can
open was considered and not built. It is found by a path, so a hard link, a file mounted alone into a container, or a deletion gives two
servers two lock files and one stripe. A reader can still hold up a first start, a format or an upgrade.
`test_read_lock_blocks_first_start` shows it.
