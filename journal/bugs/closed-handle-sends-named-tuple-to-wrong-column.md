# closed-handle-sends-named-tuple-to-wrong-column

State: fixed.

**Who found it.** CI, which refused stages 1 to 3 for one run of `test_a_named_tuple_finds_a_column_that_another_peer_has_added`. That test had passed in every run of ours. A model that tested every interface then found it by itself, in 97 to 99 tries of 100.

**How it showed.** A program appended `Row(user, country)` just after another had added `country`. The value was confirmed, and stored in `page`.

**Cause.** A handle asks the region about an unknown field only at first sight. One set for the whole process remembered those looks, by the address of the handle's shape and a hash of the fields. When a handle had gone, a new one could get its address, and so took the old one's look for its own. The released code has the same set. Whether a test met it depended on the allocator.

**Fix.** Each handle remembers its own looks, by the fields' names. So the address, the hash and the limit of 1,024 looks have all gone.

We read every other table that is keyed by an address or by Python's `id()`. Each either keeps its object alive, holds it weakly, or is erased by the object's end.

**Test.** `test_closed_handle_sends_named_tuple_to_wrong_column` failed in 3 runs of 3 without the fix. The test that CI failed is unchanged.

**Cost.** A named tuple's fields are copied once for each row. That was not timed.

**What else was tried.** The first test opened and dropped one handle at a time, and passed on the old code: the allocator never gave the new handle the right address. It now drops twenty handles before it opens one.
