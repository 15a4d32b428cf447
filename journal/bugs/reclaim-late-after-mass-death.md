# reclaim-late-after-mass-death

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** When half of 64 peers were killed and started again, their domains stayed held for over a second.

**Cause.** As for [one death](reclaim-late-after-one-death.md), and each join made a batch of repairs start over.

**Fix.** [One sweeper for one death](../one-sweeper.md).

**Test.** `SweepsDuty.ReclaimLateAfterMassDeath`.

**Cost.** See that page.

**On real processes** ([method and figures](../one-sweeper.md#on-real-processes)), the longest reclaim of each of three runs was 229, 307 and 272 ms, against 926, 988 and 1,130 before.

Two of those runs missed the promise: 3 of 93 lives were late, against 93 of 94 before.

**Later.** The simulator shows the miss once its server's link is narrow enough to queue: 348 ms. Each sweeper searched every shut domain for all of the dead. [Fewer round trips and bytes](../fewer-round-trips.md#bytes) brought that to 109 ms.
The test is `ManyDeaths.ReclaimLateAfterMassDeath`.

**On real processes, after stage 2.** The case still fails. Beside a run of CI, 6 of 31 lives were reclaimed late, the longest in 495 ms. Just after that run had ended, 18 of 31 were, the longest in 405 ms. After stage 1 the longest
was 307 ms, so stage 2's changes may have made it worse, though the simulator says the opposite.

**Traced.** A trace of real processes showed that a second death waited for the pass of the first, and that retries of other sweepers' domains loaded the server.
[Both are fixed](../passes-side-by-side.md), and a caller takes four round trips fewer. The tests are `PromptReclaim.DeathDuringAPassReclaimsLate`, `PromptReclaim.TakesACallerTenRoundTrips` and `AnothersDomain`.

**Timed again.** On an idle machine [no reclaim of 93 was late](../passes-side-by-side.md), against 12 before. The longest took 222 ms, so the margin is thin, and a busy machine can still miss.
