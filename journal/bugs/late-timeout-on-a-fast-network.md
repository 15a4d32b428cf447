# late-timeout-on-a-fast-network

State: fixed.

**How it showed.** The stewards' search reported a `lock` that timed out 100 ms late behind a dead steward, where it allows 20 ms. Its peer had a simulated network with a round trip of 8 µs.

**Cause.** A call waited at least 100 ms for an office to let go on any network, however fast.

**Fix.** That least wait is now 2,000 round trips, from 10 to 100 ms. We chose the factor so that nothing changes from 50 µs up.

**Test.** The stewards' mix of `sim.search`, where about one seed in 500 met it.
