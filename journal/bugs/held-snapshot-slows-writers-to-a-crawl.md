# held-snapshot-slows-writers-to-a-crawl

State: fixed.

**Who found it.** A model that tested the C and C++ interfaces.

**How it showed.** Through a server, a hold kept a dataset 100 MB over its limit, and appends took seconds.

**Cause.** Each packing read the header of every block over the limit before it looked at the holds.

**Fix.** It reads the holds first, and stops at the first held row.

**Test.** `test_held_snapshot_slows_writers_to_a_crawl`.

**Cost.** A dataset that is over its limit reads its holds even if no block is to go.
