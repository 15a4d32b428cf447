# refused-append-fills-mapped-disk

State: fixed.

**Who found it.** A model that tested the fix of [refused-append-all-fills-disk](refused-append-all-fills-disk.md).

**How it showed.** By path, one row of 50 MiB met a disk with 23 free. It gave `no_space` and kept every free page, so other columns' appends failed too. Truncating gave nothing back.

**Cause.** That fix freed only rows for several columns, and those of transactions. A server is asked for all of one row's room first, but a mapped file gives its pages one by one, which I had overlooked.

**Fix.** Whichever call stores a row, a refusal on a mapped file frees that row's whole pages.

**Test.** `test_refused_append_fills_mapped_disk`, for `append`, `submit` and a guard, on both back ends.

**Cost.** None until a row is refused.
