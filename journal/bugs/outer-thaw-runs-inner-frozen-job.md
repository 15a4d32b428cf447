# outer-thaw-runs-inner-frozen-job

State: fixed.

Found by a model that tested the fix of [thaw-leaves-script-stopped](thaw-leaves-script-stopped.md), which brought it in, and at the same time by a review of that fix.

**How it showed.** Nested runs lost both their servers, and the outer one's came back first. The inner command made 20 to 28 writes after its next owner had begun.

**Cause and fix.** The outer keeper continued parents that the inner one had just frozen. It now leaves alone whatever is beneath a keeper that is freezing.

**Test.** `test_outer_thaw_runs_inner_frozen_job`.
