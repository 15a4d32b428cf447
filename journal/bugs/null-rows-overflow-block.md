# null-rows-overflow-block

State: fixed.

Found by a model that tested the clients and connectors.

**How it showed.** A dataset had a nullable `fixed_size_binary` column of 1 MiB. After 4,100 confirmed rows in which it was null, one row had a value. That append succeeded, and from then on the earlier rows read as `corrupt`, with no fault anywhere.

**Cause.** A null is one bit in the log, but takes its full width in a block, as in Arrow. The whole log was packed into one block, on the assumption that a block is no larger than the log it came from, 1 MiB. Here a column came to over 4 GiB, and its size was cast to 32 bits.

**Fix.** `Log::run_from` ends a run of frames once their fixed widths pass 1 MiB. The packer and the reader of loose rows both use it, so a scan no longer makes a batch of gigabytes either. A log with no nulls is still one block. One row's nulls now count towards its limit of 1 GiB, as they did in a batch, so no single frame can overflow, and `post_block` checks each size that it narrows.

The blocks of one run are chained as one append. Otherwise a packing that failed halfway would leave whole blocks behind, and a restore that found the log damaged could take them for all of it. The packer also checks the room before it writes anything.

**Test.** `Datasets.NullRowsOverflowBlock`. The overflow itself takes 9 GB of memory, so the test uses 10 MB of nulls and checks the cause: no batch, loose or packed, passes 2 MiB. The full-size run was repeated once after the fix, and read back all 4,101 rows.

**Cost.** None in the format. A block that an earlier release wrote with a wrapped size stays unreadable.

Storing nulls with no width in blocks was not tried: it needs a second layout of chunks, and a copy in every scan.
