# long-queues-fail-backup

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** Several locks always have queues of about a second. A backup takes up to 20 s longer, and can fail with `timeout`.

**Cause.** The backup's patience was for a whole queue, and at most a second. It could never reach the front of a longer one, and lost its place each time.

**Fix.** The patience is for each holder, so the backup stays in a queue that moves. At most N grants can pass it there. A circle still ends, since its holder does not move.
The patience for a window of locks follows the holds that it has seen, and by path it too asks for slow locks side by side. The case's backup took 3.5 s.

**Tests.** `test_long_queues_fail_backup`, and `LongQueues` in the simulator.

**Cost.** Other writers wait for as long as the longest queue takes, in one pause where there were several.
