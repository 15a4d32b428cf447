# run-ignores-signals-while-releasing

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** With its server gone, `run` ignored SIGINT, SIGTERM and SIGHUP for a whole lease after its command had ended.

**Cause.** The fix of [run-fails-after-server-pause](run-fails-after-server-pause.md) made the release wait that long, and by then no thread
read the signals.

**Fix.** The supervisor goes on reading them until the release is confirmed. After one that asks for an end, the release has two seconds,
and then the status is 75.

**Test.** `test_run_ignores_signals_while_releasing`.

**Cost.** None.
