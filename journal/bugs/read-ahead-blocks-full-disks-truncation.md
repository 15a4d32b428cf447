# read-ahead-blocks-full-disks-truncation

State: fixed.

Found by a model that tried the manual's promises about full disks.

**How it shows.** After `tar -S` had read a cold region on ext4, a row of a few bytes took up to 2 MiB of disk. Once the disk was full, `truncate` and `rm` failed with `no_space`.

**Cause.** Read-ahead caches a file in large folios, holes included. A store through a mapping allocates every hole of its folio.

**Fix.** Before a process first uses a group of 16 pages, it has the kernel split the folio there, by `MADV_COLD`. It does so again for a page that it is refused. Readers must do so too, since the kernel does not split a folio that two processes map.
A peer forgets once a minute which pages it has asked for, because the kernel may have dropped them and cached them again.

| Also weighed | Why not |
|---|---|
| `POSIX_FADV_DONTNEED` around the page | It also drops the cached rows beside it, and starts their write-back |
| Splitting only after a store has failed | Rows would still waste the disk until it was full |
| Punching the page, which splits its folio | Another peer may be storing to it |

**Test.** `tests/bugs/test_cold_files.py`. Its two rows took 1,500 KiB before. No test covers the forgetting.

**What is left.** A folio stays whole while another program has it mapped, or if two peers first touch it within the same few microseconds.

**Cost.** One `mincore` for each 64 KiB that a process first touches, and two more calls if that is cached. A file in memory pays nothing. The first version asked at every page, which took 3% of the time of appending rows of 1,000 bytes.
