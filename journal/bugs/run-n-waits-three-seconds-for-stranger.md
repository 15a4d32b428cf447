# run-n-waits-three-seconds-for-stranger

State: fixed.

Found by a model that tried to break the fixes. The fix of [cron-job-never-frees-dead-holder](cron-job-never-frees-dead-holder.md) brought it in.

**How it showed.** A peer of another host had died on `direct`, holding nothing, and nobody could fence it. Every `run -n` of a busy domain then took 3 s, and ran its command if the live holder ended meanwhile.

**Cause.** The last look gave that peer a last chance of 1 s, waited 1 s for a revocation that could not complete, and then reported success, so the keeper waited 1 s for the lock.

**Fix.** A revocation that is held up already is asked for once more, for this try may have a fence command, and is not waited for. The keeper waits for the lock only if one completed.

**Cost.** The one try that first asks for the revocation still takes up to 2 s.

**Test.** `test_run_n_waits_three_seconds_for_stranger`, seen to fail first. It judges no time: its holder lets go as soon as anybody queues. The finder's script passes. No new tester has tried.
