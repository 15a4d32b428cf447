# append-after-death-keeps-lock-for-minutes

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A holder dies in a column that has shared a row with others, or comes from an older format. The same through a server with over 262,144 domains. That append holds the lock for minutes, whatever its timeout.

**Cause.** The search for deciders asked for every record before it loaded the first. The client keeps 262,144 lines, so each record then cost a round trip of its own.

**Fix.** It reads 16,384 at a time. The search has also [become rare](append-after-death-reads-every-record.md).

**Test.** `test_append_after_death_keeps_lock_for_minutes`.

**Cost.** None.
