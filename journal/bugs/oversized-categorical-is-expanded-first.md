# oversized-categorical-is-expanded-first

State: open.

**Who found it.** A model that tested the clients at the brief's size and at the stated limits.

**How it showed.** A dictionary-encoded batch of 1 MB, whose values came to 2 GB, was rightly refused by a dataset of 16 MiB. The process first grew by 1.9 GB.

**Cause.** Values are copied out of a dictionary, or out of views, before the batch is measured.

**Fix.** None has been tried. The sizes could be added up first. But only the holder of the lock knows the dataset's present size, since another peer may have grown it.

**Test.** `test_oversized_categorical_is_expanded_first`, an expected failure.
