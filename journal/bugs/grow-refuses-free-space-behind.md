# grow-refuses-free-space-behind

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** Growing a dataset, or a column that had been restored, from 20 to 40 MiB failed with `pool_full`, with 36 MiB free behind it.

**Cause.** A dataset never stayed where it was, and a restore's jump in positions was taken for a wrap.

**Fix.** A domain stays whenever all that it holds has the same place at both sizes.

**Test.** `test_grow_refuses_free_space_behind`, both kinds.

**Cost.** None. A dataset under 16 MiB still moves, since its log grows with it, and so does a column whose rows have other places in the longer ring.
