# Many locks in flight on one thread

## The problem

A peer that serves thousands of columns through word servers must have many of them under way at once, and the lock and the
commit path were written to block. With a thread for each, half of the client's time went to switching threads
([word-cpu.md](word-cpu.md)), and every answer woke a crowd that then raced for the next batch.

## The options

| | What it takes | A wait four calls deep | A write and a read through a server, 512 callers |
|---|---|---|---|
| Threads | Nothing | | 31 us of processor time, 120,000/s |
| **Stackful tasks** | A scheduler behind `Platform::wait` and `wake`. The lock is unchanged | 39 ns | 0.9 us, 720,000/s |
| C++20 coroutines | Every function between `lock()` and the fabric becomes one, in the blocking interface too | 95 ns | Not built |
| Explicit steps | The lock, repair and commit as state machines, which no longer read like their pseudocode | 8 ns | Not built |

Medians of three runs on an idle 32-core AMD EPYC virtual machine. The third column is
[`bench/alternatives/tasks/switches.cpp`](../bench/alternatives/tasks/switches.cpp), which times only the three mechanisms, with 512 callers. The fourth is
`fablock-client-cost`, over TLS on loopback.

Explicit steps would save 31 ns in each 900, for a second copy of the protocol or an unreadable first one. Coroutines were slower than stacks
here: each nested call allocates a frame. So the choice was stacks, on Boost.Context, which the simulator already used. Starting and joining a task
takes 0.26 us, against about 100 us for a thread on this machine.

## What follows from it

- **The tasks' thread is the I/O loop.** An answer makes its tasks runnable, and the link's own task sends only after they have all blocked again.
  That replaced the old client's reservations and its 60 us of "thinking time", which guessed which threads would come back.
- **A second loop is for heartbeats and the control plane,** since a task that computes for 50 ms would otherwise cost its peer the lease.
- **`wake()` counts waiters first,** so waking a task, or nobody, makes no system call.
- **Nothing may use `thread_local`.** Deadlines, order and the cache of reads moved to `Platform::locals()`.
- **The loop's thread ends with its last task.** A program that has closed its tables has no thread left, and may fork freely.
- **In the simulator a process's tasks share one core.** Ten tasks that access shared memory take ten times as long as ten threads.

## The price

Each task reserves 512 KiB of address space and two mappings, so a process can have about 30,000. A task that blocks in any other way stops
them all. Plain threads lost a little on loopback with the reservations gone: 32 of them make 57,000 trips a second where they made 67,000, though the server changed too.
