# blocked-log-stalls-mirror

State: fixed.

Seen once by a model whose part was not recorded, as a failover that stalled.

**How it showed.** With the standard error of two mirrors on a full pipe, as behind a log collector that has stopped, the stripe never came into service.

**Cause.** A stripe's own thread printed each change of leader, and waited in that write. Every mirror prints at the same events, so one stuck collector can stop them all.

**Fix.** `serve` asks with `poll` whether standard error has room. If not, it leaves the line out, and the next line says how many are missing. A thread and a queue for the lines would lose fewer, but a
line could then appear after what it tells of, or not at all when the server is killed.

**Test.** `test_blocked_log_stalls_mirror` in `tests/bugs/test_server_news.py`.

**Cost.** Those lines. `poll` calls a regular file ready even on a disk that has stalled, and another process can fill a shared pipe between the `poll` and the write.
