# steady-rows-starve-distant-follower

State: fixed.

**Who found it.** A model that tested the clients and connectors.

**How it showed.** A dataset got 12 MB a second, and a reader was 40 ms from the server. Its follower, `snapshot` and `bounds` gave neither an answer nor an error.

**Cause.** The log was overwritten between a look's round trips, and the second look copied only a little more than the stale bounds.

**Fix.** The second look copies the whole log, in the round trip that has its heads and its record.

**Test.** `test_steady_rows_starve_distant_follower`.

**Cost.** A look that was overtaken reads up to 1 MiB.

**A lead.** The test failed in 2 of 8 runs, on four cores that 24 runs of test files shared. The file's other three tests passed each time.
Ten copies of the scene on two cores gave reads with no rows, and some with a timeout of 5 s took up to 62 s. The cause was not traced.
The test's relay is in Python, and may carry too little when it is starved. That would not excuse the late timeouts.
