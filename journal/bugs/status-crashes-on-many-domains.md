# status-crashes-on-many-domains

State: fixed. It was never released.

Found by the [table of sizes](../table-of-sizes.md).

**How it shows.** With over 4,096 domains, about one `fablock status` in ten ended with a segmentation fault.

**Cause.** The last reading of each domain had moved from a vector to a map, and the batches of a large table run on four threads, each of which added to it.

**Fix.** The map gets its keys before the threads start.

**Test.** `test_every_command_is_right_in_a_large_region`, which showed it in both of two runs.
