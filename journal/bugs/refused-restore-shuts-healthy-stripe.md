# refused-restore-shuts-healthy-stripe

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A restore through a URL found a loss on a stripe whose server had refused its file. It stopped only once it had begun, so every stripe stayed shut until a restore with `--accept-loss`.

**Cause.** The rehearsal could not read a stripe that its server had refused.

**Fix.** The restore first begins on those stripes alone, which serve nobody anyway. It then rehearses beside the healthy ones, and shuts them only if it will go on.

**Wrong guesses.** The plan was to rehearse on the refused file as it is. But a server makes such a store readable only by salvaging it. And at first I told the two kinds apart by a restore's own read. A faulty server puts that off instead of refusing it, which took 3 s for each stripe. An ordinary client's greeting is refused at once.

**Test.** `test_refused_restore_shuts_healthy_stripe`, which is refused twice and then accepts the loss.

**Cost.** One more rehearsal for such a restore. As before, a file that has been salvaged can no longer be served with `--moved`.
