# Assumptions about the system, checked against its manuals

The simulator replaces the kernel, the network and the processor, so it cannot say whether we have understood them.
Each assumption was read off the code and then looked up.

## Sources

- Debian's `manpages` and `manpages-dev` 6.03. They have no page for rseq.
- `linux/rseq.h` from Linux 6.1, and one version of `kernel/rseq.c`.
- Copies of Intel's instruction reference for CLFLUSHOPT, MFENCE, MOVNTI and MASKMOVDQU, and of section 11.4.4 of its
  first volume. These were excerpts on other sites, not Intel's own file.
- Not opened: CLWB's page, AMD's and Arm's manuals, and the CXL specification. What we assume of those is unchecked.

## Mismatches

| We assumed | The source says | What changed |
|---|---|---|
| A sync that succeeds covers all earlier writes | fsync(2): a failed write-back is reported to each descriptor that was open. It does not promise to say so again | A background checkpoint's failure was dropped at shutdown, and the closing checkpoint then freed the log. A failed sync is now final, and syncs have their own open file so that a log write cannot take their error. Test: `AFailedSync` |
| A child may use mutexes that the library shares between tables | fork(2): a child of a threaded program may rely only on async-signal-safe calls | A child's new table could hang on a gate's mutex. They are made afresh in a child. Test: `Fork.NeverLeaves...` |
| The fork handler may read `/proc` through a stream | The same. signal-safety(7) lists `stat` and `getpid` | The boot's name is read once, in the parent. No test |
| Only tables need a check for forks | fork(2): the child shares every open file | An inherited `ColumnReader` waited for a thread that was not there. It gives `forked`. Test: `Fork.LeavesAChild...` |
| A thread's objects last as long as its code runs | Found by test: `exit` destroys them before static objects | Unlocking a static guard over TCP crashed. Test: `Exit` |
| Library threads may block all signals but SIGBUS and SIGSEGV | sigprocmask(2): a blocked SIGFPE or SIGILL is undefined too | Both are left open. No test |
| A paused server never trips `TCP_USER_TIMEOUT` | tcp(7): data held back by a zero window counts too | Only the comment. A client that has filled a paused server's buffer loses its life after 3 s, which is safe |
| A descriptor of ours is never a standard stream | open(2) gives the lowest free number | With a stream closed, what the program printed overwrote the label. Those numbers are filled first. Test: `WhatAProgramPrints...` |
| `pidfd_open` gives `ESRCH` whenever the process is gone | pidfd_open(2) also gives `EINVAL` for a number that is "not valid". Found by test: a thread's number gives an error other than `ESRCH` | A dead direct peer whose number a thread had taken could not be fenced. The start time now decides. Test: `DirectProcess` |
| A stream prints a number as its digits | Found by test: a new stream takes the program's global locale | Tokens and paths under `/proc` got commas. They no longer go through a stream. Tests: `...Locale` |
| A non-temporal store never leaves a dirty line | MOVNTI's page says that the data is not written into the cache. Volume 1 says "whenever this is possible" | Not fixed, and stated in `docs/hardware.md`. A process can be killed between any store and its flush, so software cannot close the gap |

## What held

| We assume | Source |
|---|---|
| Pre-emption, migration and signals all restart a sequence whose flags are 0. Its last instruction commits | `rseq.h`, `rseq.c` |
| The abort address lies outside the sequence, with the signature in the 4 bytes before it | `rseq.c` |
| `cpu_id` is negative in a thread with no registration, so the unsigned bound refuses the store | `rseq.h` |
| `rseq_cs` must be cleared before its descriptor is unmapped | `rseq.h` |
| Setting a thread's affinity moves it, and a cpuset that forbids the processor gives an error | sched_setaffinity(2) |
| `FUTEX_WAIT_BITSET` takes an absolute time, and may wake for no reason. Every caller loops | futex(2) |
| A negative time gives `EINVAL`. Every caller tests its deadline first | futex(2) |
| A pidfd polls readable once the process has ended, and `ESRCH` means that it is gone | pidfd_open(2) |
| `MADV_POPULATE_WRITE` gives `EFAULT` where a store would raise SIGBUS, from Linux 5.14 | madvise(2) |
| `flock` and open-file locks follow a fork. So byte locks are released by hand, not by closing | flock(2), fcntl(2) |
| A refused `F_OFD_SETLK` gives `EAGAIN` alone | fcntl(2) |
| `fdatasync` covers a change of size, and a new name needs its folder synced | fsync(2) |
| The kernel tracks pages dirtied through a mapping. That `fdatasync` then writes them is our inference | msync(2) |
| `RWF_DSYNC` covers only the bytes of that write | readv(2) |
| `SEEK_HOLE` may report no holes, which only skips the log's preallocation | lseek(2) |
| What `SEEK_DATA` skips is zeros, and `ENXIO` means that the rest is. A file system that knows no holes makes a blank extent slower to clear, and no less blank | lseek(2) |
| The kernel releases a thread's robust mutex when it dies or calls `execve`, and wakes one waiter. That one wakes the rest | get_robust_list(2) |
| A System V segment that is marked for removal can still be attached. Only Linux allows it | shmctl(2) |
| Segments can run out, at 4,096 by default. The watcher then uses a pidfd | shmget(2) |
| A child inherits attached segments, which only delays their removal | shmop(2) |
| Writing to a closed socket raises no SIGPIPE | Asio's `socket_ops.ipp` |
| CLFLUSHOPT is ordered after older writes to its line and against fences, but not against younger writes | CLFLUSHOPT |
| A line may be fetched again at any time, even during its flush. The shim does the same | CLFLUSHOPT, MFENCE |
| Non-temporal stores need a fence | MOVNTI, MASKMOVDQU |

## Left open

- The direct back end tells a process from its successor by the start time in `/proc`. time_namespaces(7) shifts the
  boot clock for each namespace, and we did not establish whether it shifts that field. The manual asks for one time
  namespace a host.
- lseek(2) does not say that a page dirtied through a mapping counts as data before it is written back. A blank
  extent relies on it to find an earlier domain's bytes. It held on ext4 and tmpfs, and no other was tried.
- statx(2) lets a file system leave out the time of birth, and then a file's identity is its inode number alone. Where
  that number changes from one mount to the next, a restart looks like a copy. That is refused only if the
  mark of use, which is not synced, reached the disk.
- A peer that is killed between making its lifeline's segment and marking it for removal leaves the segment behind.
