# The cache shim and the sparse file

## One cache for real and virtual time

The simulator switches peers between the words of a line, and lets a host's peers share a cache. A cache that
copied a line out, waited, and then installed or wrote the copy would be more hostile than any hardware: a stalled
fill could install old data after a neighbour's fenced invalidation. So a cached line has a mask of valid words and
a mask of dirty ones, each burst of words moves in one step, and nothing is remembered across a switch. The mapping
runs the same code with a cache for each thread.

Who has paid for a line is kept apart from whether it is present. That is how an eviction or a refill leaves every
price unchanged, and `Costs.FollowTheProfileWhicheverHazardsStrike` checks it over 300 runs of each case.

## Its own time

From a loop in one process, on a 32-core AMD EPYC VM. The last column was taken at a load average near 30, and
the run before it was slower throughout (130 ns for a free line), so read these loosely.

| Access | Charge | First version | Now |
|---|---|---|---|
| Write or read a line, `serial` | 600 ns | 722 ns | 721-730 ns |
| The same, `free` | 0 | 91-94 ns | 71-78 ns |
| Write 64 KB, `serial` | 31.3 us | 64 us | 42 us |
| Read 64 KB, `serial` | 31.3 us | 78 us | 52 us |

The profile showed the gate's two exchanges for each line, an atomic count for each line, and copies of whole
entries. A run of stores now posts its life once, and counts are published once a call.

About 120 ns an access still falls outside the charge: reading the clock (24 ns a time), and the calls before the
one that is charged. Starting the clock at the store would hide some of it, but would also make a write free
whenever its caller computes before the fence. We left the shim too slow rather than too kind. In real time it
overcharges `overlapped` batches most: eight reads took 1.6 us against a charge of 0.81 in the first version.

A second round, once the shim stood in the way of the highest rate. The best of `fablock-shim-costs`, with the three
builds running side by side on the same busy VM:

| Access | Charge | Before | Inlined, with runs of words | And the processor's counter |
|---|---|---|---|---|
| Write a line | 600 ns | 718 ns | 702 ns | 660 ns |
| Read a line | 600 ns | 735 ns | 699 ns | 659 ns |
| Write 4 KB | 2.5 us | 4.4 us | 3.7 us | 3.4 us |
| Write 64 KB | 31.3 us | 82 us | 53 us | 47 us |
| Read 64 KB | 31.3 us | 51 us | 43 us | 36 us |

Prefetching a range's lines at the flush looked free in that loop. In the main job, where each row goes to a cold page,
it took 3% of all processor time, outside any charge: the prefetch waits for its page walk. It now comes after the charge
has begun. Carrying a spin's overshoot over to the next access would have hidden the rest, and made single accesses
cheaper than their price, so we did not.

## Garbage without touching pages

A sparse file reads as zeros, which would hide a format that forgets a line. Writing garbage would cost the whole
table's memory. So each table word is stored XORed with a function of its address and the pool's id. Data is left
as it is, so that a first program's counter starts from zero; the simulator has garbage there too.

## A full disk

Touching a hole on a full disk raises SIGBUS, and we did not want to take that signal from the program. [Later we had to](faults-in-a-mapping.md).
`MADV_POPULATE_READ` and `MADV_POPULATE_WRITE` do the fault's work and return an error instead. A fixed table
remembers which pages this process has asked for. A bitmap for a 2 TB pool would have taken up to 64 MB a process.

A new page costs 4-5 us here, inside the lock. We tried populating ahead when a process writes in sequence
(`bench/alternatives/fabric/populate_ahead.md`), with `fablock-bench --fabric shm` on a busy machine:

| Pages asked for at once | Append p50 / p99, 16 peers, two runs | Append p50, 64 peers, two runs |
|---|---|---|
| 1 | 1.28 / 16.0 us, 1.10 / 5.3 us | 2.69, 2.64 us |
| 4 | 1.10 / 11.1 us, 1.06 / 7.8 us | |
| 16 | 1.04 / 9.3 us, 1.06 / 9.1 us | 1.92, 1.92 us |

The gain at 64 peers had another cause. The benchmark reads its pages before the run, and we were asking for each a
second time in order to write it. On tmpfs a page that has been read is allocated already. Knowing that brought the
median to 1.60 us, with no page used that was not touched, so populating ahead went.

## Overwriting

Formatting in place would shrink the file under peers that have it mapped, so an overwrite replaces the file. At first it
revoked the old peers for good and then unlinked. Where the unlink was refused, as for a bind-mounted file, nobody could
ever join again. Now the new file is built aside and renamed, and the revocations come after the last step that can fail.

## Holes that cannot land late

A revoked life's discard would zero the next owner's rows, and `fallocate` cannot be part of a restartable sequence.

| Design, on paper | Why not |
|---|---|
| Check, then punch | SIGSTOP can fall between the two |
| Hold a lock over both, for which the revoker waits | A stop is delivered as the call returns, with the lock still held, so nearly every pause in a discard would hold up its revocation |
| `process_madvise`, with a range in shared memory that the revoker empties | Nothing tells the revoker that a call which has started has ended |
| The same lock, in a process that a stop of the peer does not reach | Chosen |

A hole also undoes what other processes remember of their pages, and on a full disk they would get SIGBUS. So the memos
are tied to shared counters, which a punch raises.

## Checks in the control words

The revocation word had eight unused bits, which format 1's programs ignore. So its check went there, and the upgrade can
be cut short at any word. The gate used to compare "at least this life", which a flipped bit could reopen. It now goes on
only while the word equals one that it has just checked.

## What an access takes

`fablock-shim-costs`, on a busy 32-core AMD EPYC VM:

| Access, `serial` | Charged | A write takes | A read takes |
|---|---|---|---|
| A table line | 600 ns | 660 ns | 660 ns |
| 128 bytes of data | 630 ns | 730 ns | 690 ns |
| 4 KiB | 2.5 us | 3.4 us | 3.4 us |
| 64 KiB | 31 us | 47 us | 36 us |
