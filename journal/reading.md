# Reading at the speed of the memory

## The problem

A review measured `Column::read` on `direct` at 0.85 GB/s for rows of 64 bytes and 3 GB/s for rows of 64 KiB, and a dataset's scan at 4 GB/s. The bare instructions gave 13 to 16.
Its prototype, which verified rows where they lay and gave no copy, reached 3.7-4.3 and 11.4-13.0. The targets were 3.5, 10 and 8.

A read made four passes over up to 16 MiB: it zeroed, loaded, hashed and compacted. It hashed each header twice, and XXH3 was built for SSE2.

All figures here are from a 32-core EPYC virtual machine whose load average was 70 to 140. One program's speed varied twofold from run to run, so only large or repeated differences mean anything.

## What was built

| Change | Measured by itself |
|---|---|
| XXH3 with the widest vectors, above 240 bytes | 64 KiB take 3,533 ns with SSE2, 2,116 with AVX2 and 1,236 with AVX-512. 1 KiB takes 63, 43 and 37 |
| One load for each line, with AVX-512 | Invalidating and copying 64 KiB at a time went from 12.6 to 15.6 GB/s |
| A loop of invalidations, with no call through a pointer for each | Invalidating alone went from 49 to 79 GB/s |
| Each header hashed once, and the decoders inlined | With the rest, rows of 64 B went from 1.2-1.3 to 1.8 GB/s, and to 2.7-2.8 once the inlining really happened |
| A window of 256 KiB that stays in the cache, from which contents are appended with no zeroing | Rows of 64 KiB: 9.1-9.4 GB/s, against 8.1-8.8 with the window at the end of the result |

Together, in alternating runs of 1 MiB a read, by the processor time of the best of nine rounds:

| GB/s of contents | Before | After | Target |
|---|---|---|---|
| Rows of 64 B | 1.2-1.3 | **2.7-2.8** | 3.5 |
| Rows of 1 KiB | 4.2-5.1 | 7.7-8.0 | |
| Rows of 64 KiB | 4.5-6.2 | **9.1-9.4** | 10 |
| A dataset's 8-byte values (not alternating) | 4.4-6.6 | 9.0-10.6 | 8 |

Both misses have a known cause. A row of 64 bytes takes two lines, and fetching them is half of its time; the two checksums and the copy are the rest. A loop of bare instructions that invalidates, loads,
hashes and copies 64 KiB gave 10.4 to 10.8 GB/s on that machine, so the copy that `Rows` promises leaves little room.

## What lost

| Option | Verdict |
|---|---|
| xxHash's own dispatcher | Debian builds it into the shared library alone, so a static program could not link. Two files of one line each are compiled for the wider vectors |
| Verifying in the mapping, and giving views of it | A truncation could change a row after its check, so every caller would have to look at the head after use. `Fabric` also hands out no pointers. Not built |
| Invalidating the next window during the loads, or during the copy | 11.3 and 8.2 GB/s against 10.4 with 64 KiB, and 9.6 and 7.0 against 10.8 with 256 KiB |
| Prefetching 2 or 8 KiB ahead in the wide loop; windows of 24 and 80 KiB | Lost in the noise |
| Verifying a whole window before copying any of it | No gain for rows of 1 KiB, and 2.5 against 2.5-2.7 for 64 B |

## Wrong guesses

- `flatten` was expected to inline the header's decoder. The library is position-independent, so GCC inlines no function that another file can see.
- The first version read a cut frame again from its start. Through a server that fetched a row of just over `max_bytes` twice, and a test of reads with no time to wait caught it.
- The window was first allocated for each read. A reader that keeps its last result while it reads the next then frees enough for malloc to shrink the heap, and in some runs was slower than before.
  Reading 64 MiB of 1 KiB rows took 8,000 page faults against 1,500. The process now keeps one window.

## The interfaces

`bench/interfaces/reads.py` found two large gaps, both in Python. Iterating cost 600 ns a row, since each row went through pybind11, a new buffer request and a slice.
A plain iterator type that narrows a copy of one view took rows of 64 B from 0.10 to 0.67 GB/s, and rows of 1 KiB from 0.84 to 5.3.

A read of a whole column gave 0.24-0.45 GB/s, as its vectors doubled into fresh pages. They now grow once, by an estimate, which gives 0.44-0.82. The rest is probably the kernel's price for fresh pages, but it was not profiled.
