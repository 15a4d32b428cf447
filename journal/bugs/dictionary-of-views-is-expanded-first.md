# dictionary-of-views-is-expanded-first

State: fixed.

**Who found it.** A model that tested the fixes of rows.

**How it showed.** 200 KB of input took 477 MiB before a dataset of 1 MiB refused it.

**Cause.** [oversized-categorical-is-expanded-first](oversized-categorical-is-expanded-first.md) counted the rows' values, but a dictionary of views was first copied whole.

**Fix.** Each row's view is looked up where it lies.

**Test.** `test_dictionary_of_views_is_expanded_first`.

**Cost.** A malformed view that no row uses is no longer refused.

**Not chosen.** Counting the dictionary's copy would refuse a few rows that share a large dictionary.
