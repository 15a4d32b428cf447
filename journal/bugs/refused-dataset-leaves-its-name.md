# refused-dataset-leaves-its-name

State: open.

Found by the [table of calls](../table-of-calls.md).

**How it shows.** A dataset is created on a full disk. The call gives `no_space`, but the name is listed, with no schema. Opening it again finishes it, once there is room.

**Cause.** The domain is made first, and needs no page of data. The schema needs one.

**What was weighed.** To say `unavailable` would be true, but would tell the caller to try again and hide the full disk. To remove the domain could take it from another peer that is opening it too.
The fix to try is to reserve the schema's page while the creation prepares the stripe.

**Test.** `EveryCall.FullDisk` for `Dataset::open`, an expected failure.
