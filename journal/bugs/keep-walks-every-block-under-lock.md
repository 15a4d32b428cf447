# keep-walks-every-block-under-lock

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** `keep(bytes=)` on 100 MB in 3,000 blocks, 10 ms from the server, stopped the dataset's writers for 35 s.

**Cause.** `end_of_surplus` read every header in turn.

**Fix.** After 16 blocks it goes by the links, through the search that `seek` uses.

**Test.** `test_keep_walks_every_block_under_lock`.

**Cost.** None was measured.

**What else was tried.** Using the links from the start would cost the usual drop of one block up to 64 reads.
