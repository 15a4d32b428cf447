# oversized-categorical-is-expanded-first

State: fixed.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** A dictionary-encoded batch of 1 MB, whose values came to 2 GB, was rightly refused by a dataset of 16 MiB. The process first grew by 1.9 GB.

**Cause.** Values are copied out of a dictionary, or out of views, before the batch is measured.

**Fix.** The copies of one call count against an `Allowance`, which is the dataset's size as the handle knows it. Another peer may have grown it, so the region is asked before the batch is refused.

**Tests.** `test_oversized_categorical_is_expanded_first` and `test_a_categorical_fits_a_dataset_that_another_peer_has_grown`.

**Cost.** A refused batch still takes about twice the dataset's size. A `submit` of one now fails at once, and not in its receipt.
If the server is silent, such a call waits up to a second longer, in `aio` too, and then expands the whole batch as before.
