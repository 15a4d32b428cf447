# Revocation with no gap

## The problem

A revoked peer's writes must never land, but in a shared mapping nothing stands between a peer and the memory. A
check before the store leaves a window, and SIGSTOP can hold a peer in it for as long as it likes. We also wanted
the victim to survive, the revoker to need nothing from it, and the store to make no system call.

## What we considered

- **rseq with `membarrier(PRIVATE_EXPEDITED_RSEQ)`.** The first guess. `linux/membarrier.h` says that it restarts
  the sequences of the caller's sibling threads only, so it does nothing for another process.
- **One sequence for a whole line.** A restart repeats the stores already made. A word of `door` or `record` could
  then land twice, the second time over a later writer's. So each word has a sequence of its own, with the store as
  its last instruction. Rejected by argument, not built.
- **A flag for each writer, and `/proc` to learn whether it is stopped.** It needs a slot for every thread, some
  way to reclaim those of killed threads, and one PID namespace. Not built.
- **Truncating a source page, or killing a stuck writer.** The first needs a SIGBUS handler in the user's process.
  The second takes away the victim's new life. Not built.
- **A slot for each processor.** Only one thread at a time can be inside a sequence on a processor, so nothing is
  allocated or reclaimed. Any other writer that runs there clears a dead one's mark in passing, and if none does,
  the revoker goes there itself with `sched_setaffinity`. This is what we built.

## Which parts are needed

We took each part out of `write_gate.cpp` in turn and ran the three races of `revocation_race_test.cpp`. The table
gives trials with a late write, on a 32-core AMD EPYC VM at a load average of about 25.

| Gate | Trials of each | Stopped | Being stopped | Running | Median `revoke()` |
|---|---|---|---|---|---|
| The slots, but the sequence never armed | 20,000 | 84 | 78 | 0 | 1.6-2.0 us |
| rseq alone, with a revoker that does not wait | 20,000 | 0 | 69 | 1 | 0.1-0.3 us |
| rseq and `membarrier(GLOBAL_EXPEDITED)` | 20,000 | 0 | 6 | 0 | 1.4-21 us |
| rseq and the slots | 100,000 | 0 | 0 | 0 | 1.0-1.3 us |

The third row is the instructive one. It looks right, and it passes the obvious test, which stops the victim and
then revokes it. But a barrier's interrupt does not restart a sequence: the victim returns to the instruction after
its check, and stores. Only the race that sends SIGSTOP and revokes without waiting for it caught this. We suppose
that the signal's own interrupt holds the victim in the window for long enough.

At these rates the 4,000 trials that the suite runs by default should catch the first two rows nearly always, and the
third about two times in three.

## Details

- The writer posts its life with `xchg`, once for a run of stores. That full fence is what lets the revoker trust
  an empty slot. A fence on the revoker's side alone would save the writer a few nanoseconds, but costs the 21 us
  above.
- `linux/rseq.h` requires the thread's descriptor pointer to be cleared before its memory goes away. The first
  version left it set, which could have hurt a program that unloads the library. We found it by reading the header.
- Where there is no rseq we refuse to attach. A fallback with a gap would break the promise silently.

## Races with real signals

These races ran on a busy 32-core AMD EPYC VM. A trial revokes a process that does nothing
but write, overwrites its lines, lets it run on, and looks for its words.

| The victim | Trials | Late writes | Median revocation | 99th percentile |
|---|---|---|---|---|
| Stopped by SIGSTOP | 40,000 | 0 | 74 us | 243 us |
| Being stopped meanwhile | 40,000 | 0 | 53 us | 217 us |
| Running | 40,000 | 0 | 2.4 us | 12 us |

```console
$ FABLOCK_RACE_TRIALS=40000 build/bin/fabric_tests --gtest_filter='RevocationRace.*Writer*Afterwards'
```

## Filters of system calls

systemd's `SystemCallFilter=~@resources` answers `sched_setaffinity` with SIGSYS, which killed a revoker. Never moving under a filter
would have been simplest, but every container has one, and there `/proc` helps least. Nothing reads a filter without privileges. So
under a filter a `vfork` child makes the call first, and the revoker moves only if that child lives.
