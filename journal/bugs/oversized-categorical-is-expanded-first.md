# oversized-categorical-is-expanded-first

State: fixed.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** A dictionary-encoded batch of 1 MB, whose values came to 2 GB, was rightly refused by a dataset of 16 MiB. The process first grew by 1.9 GB.

**Cause.** Values are copied out of a dictionary, or out of views, before the batch is measured.

**Fix.** The copies of one call count against an `Allowance`, which is the dataset's size as the handle knows it. Another peer may have grown it, so the region is asked before the batch is refused.

**Tests.** `test_oversized_categorical_is_expanded_first` and `test_a_categorical_fits_a_dataset_that_another_peer_has_grown`.

**Cost.** A refused batch still takes about twice the dataset's size. A `submit` of one now fails at once, and not in its receipt.
If the server is silent, such a call waits for up to 2 s, in `aio` too, and then gives `unavailable`. That can refuse a batch which fits only because another peer has just grown the dataset.

**What failed.** The first fix gave up on a silent server after a second, and then expanded the whole batch. The independent reader pointed that out. `test_a_silent_server_does_not_lift_the_limit_on_expansion` shows it.
