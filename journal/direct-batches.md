# Batches on `direct`, and testing its flushes

## The problem

`direct` fenced inside every store, so in batches it was slower than the shim. A review timed the bare instructions: 32 lines took 8,129 ns with a fence for each, and 382 ns with one for all.

The fence is there for safety. An exit flushes nothing, so a peer notes each store in its seat until it has landed, and whoever sees the exit flushes what is noted. A seat has seven such notes, and one for its heartbeat.

## Options

| Option | Verdict |
|---|---|
| Keep each thread's small stores in a buffer until its fence. A prototype took 64 rows in a call from 600 ns a row to 260 | Rejected by reading. A draft may be stored by one thread and committed by another, whose fence would miss the buffer, and the row would be lost. Its note also named only the latest piece, which assumes that a flush that has retired will finish |
| One buffer for the life, behind a mutex | Threads would take turns at the memory, and one that lost its core would stop the others. Not built |
| Lists of notes in the control plane | It changes the format, and at 1,024 seats there is room for only eight pieces in each. Not built |
| **The caller hands over the batch** | Built. `Fabric::post_all` takes up to six notes, each of which grows to cover 1 MiB, and fences once. A visit gathers its rows into one store. Every byte is still noted until it has landed, so the argument for fencing is unchanged |

All notes are taken before the first store, since a locked instruction waits for streaming stores just as a fence does.

## What each change gained

`fablock-direct-costs`, in nanoseconds for each row or line. Each is the best of 300 rounds, in three alternating runs on a crowded 32-core virtual machine with coherent memory. Each row is touched by one change, but for the third.

| Case | Change | Before | After |
|---|---|---|---|
| One row of 64 B | None | 3,866-4,727 | 3,776-4,237 |
| 64 rows of 64 B in a call | Gathered rows | 387-417 | 99-114 |
| 64 rows of 1 KiB | Gathered rows, and vectors | 1,109-1,198 | 246-276 |
| One row of 64 KiB | Vectors of 16 bytes in place of words | 17,967-19,399 | 12,048-12,659 |
| Reading it | The same | 19,259-20,180 | 14,412-16,344 |
| A batch of 60 lines, 4 KiB apart | One fence | 271-278 | 38-39 |
| The same, 2 MiB apart | A fence for six | 280-303 | 84-98 |

The instructions alone would take 12 to 38 ns for a line of such a batch. So lists of notes could still halve the last case. A single row gains nothing, since each of its steps must land before the next.

## Testing the flushes

Our machines are coherent, so no flush had ever been tested. `tests/incoherent` gives each host its own copy of the mapping, which stands for a cache that never forgets. The linker replaces the flush, the invalidation and the fence,
and lines then move between that copy and the file only at a fence, through the shim. One host starts with garbage in every line.

Routing each load and store to the shim was the first idea. But the control plane uses plain atomics on the mapping, and a repairer stores from inline assembly, so neither would have been covered.

The code passed as it stood. The removal tool then took out each of its 65 accesses in turn. The first 21 tests noticed 47, and five more tests brought that to 59.

| Not noticed | Why |
|---|---|
| The format's flush of the list of hosts, and the first refresh of an occupant | The next step invalidates the same lines |
| Three accesses of `end_job_in` | No test there runs a job of `fablock run` |
| Withdrawing a presence | It is no access to the memory |

The label of a DAX device has flushes of its own, which a file never reaches. They are not tested.
