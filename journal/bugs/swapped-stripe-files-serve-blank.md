# swapped-stripe-files-serve-blank

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Two lone servers' disks were swapped. Each served the unused area that the other's file had for its stripe, and the region was empty.

**Cause.** An area that had never been served was taken for a new stripe.

**Fix.** A server sets a word in the file before it acknowledges its first write. An area that was never served is refused in such a file: no client writes until every stripe has a server, so that one's was elsewhere.
Reading the other areas instead would mean scanning up to 63 logs at each first start.

**Test.** `test_swapped_stripe_files_serve_blank` in `tests/bugs/test_old_copies.py`. Swapped back, both serve again.

**Cost.** One more sync at the first write after each start. A file of format 2 is covered from its first new write.
