# revoker-kills-orphaned-queued-work

State: fixed.

Found by the model that fixed [finished-run-kills-queued-job](finished-run-kills-queued-job.md), as a lead. It was shown later.

**How it showed.** One script started both a queue and `run`. The queue ran work in the background with the command's environment. Whoever ended the job killed that work too.

**Cause.** The work had the list and the process group, and no longer a parent that told against it.

**Fix.** The list counts only with [something that is inherited](../finding-a-job.md). A `run` that starts with a copied list drops it.

**What was left.** A revoker without `CAP_SYS_NICE` cannot tell such work from a process of the job whose limits `runuser` has reset. Sparing both would let that process run beside the next owner, so it kills both, as before.

**Tests.** `test_revoker_kills_orphaned_queued_work`, which failed before, and the expected failure `test_confined_revoker_kills_orphaned_queued_work`.

**Since 0.4.** Nothing is killed by its environment or its process group, and a lock is freed [only on the kernel's word](../proving-that-a-job-ended.md). The expected failure passes.
