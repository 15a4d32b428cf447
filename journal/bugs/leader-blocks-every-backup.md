# leader-blocks-every-backup

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Three leaders kept moving cursors in their own domains, through a word server. No backup succeeded.

**Cause.** A domain whose lock cannot be had must stand still from its copy to its comparison, which takes a dozen round trips.

**Fix.** Those that have moved are copied again from a *still*: every line that their copy needs, read twice in one run. A server takes a run's reads together, so the two
passes nearly always agree. The rest are then compared as before, so the backup is still of one moment. Taking each leader at a moment of its own would have been a weaker
promise.

That left restless leaders on different stripes, or with over 64 KiB between them, or with several columns. Two servers share no instant, so the backup now asks for a *hush*. It writes a line under the catalogue's lock, and rings
the roster bell. A heartbeat reads that line after a ring, and calls on guards that were held before then wait until it is cleared. Nobody answers, and the backup compares as before, so a request that is missed costs only a try.

| Other way to ask | Why not |
|---|---|
| A bit of the roster bell | Any joiner's ring would hide it, and an old region's bell has random bits there |
| The domain's own bell | A standby rings that too, and every write would have to read it |
| Reading the line at every beat | Every peer would pay, always |

A leader heeds one request for at most 5 s, and only while it keeps seeing it and the asker's life goes on. A hold that begins after the request does not wait, or the last beat's stale view would delay calls that have deadlines.

**Test.** `test_leader_blocks_every_backup`, `test_leaders_on_two_stripes_block_every_backup`, `test_restless_leaders_are_backed_up_at_one_moment` and the suite `Hushed`.

**Cost.** About ten more round trips under every lock, if such a domain moves. If that is not enough, all writers wait for two of the leaders' beats more, up to 0.4 s, and the leaders for the copy. A peer reads one more line after each ring.
`--no-locks` writes nothing, and so still needs such leaders to rest.
