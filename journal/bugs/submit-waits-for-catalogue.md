# submit-waits-for-catalogue

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A writer died in `append_all` while another peer was paused in a creation. A `submit` to the column then blocked until that peer resumed.

**Cause.** On memory the caller's thread makes the visit, and its repair waited for the catalogue's lock with no deadline.

**Fix.** A brief visit has one try at that lock. If that fails it gives the column back, and a task does the waiting.

**Test.** `test_submit_waits_for_catalogue`.

**Cost.** None.
