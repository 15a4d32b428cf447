# leader-blocks-every-backup

State: partly fixed.

Found by a model whose part was not recorded.

**How it showed.** Three leaders kept moving cursors in their own domains, through a word server. No backup succeeded.

**Cause.** A domain whose lock cannot be had must stand still from its copy to its comparison, which takes a dozen round trips.

**Fix.** Those that have moved are copied again from a *still*: every line that their copy needs, read twice in one run. A server takes a run's reads together, so the two
passes nearly always agree. The rest are then compared as before, so the backup is still of one moment. Taking each leader at a moment of its own would have been a weaker
promise.

**What is left.** Restless leaders on different stripes, or with over 64 KiB between them. Two servers share no instant, so that needs holders to pause on request.

**Test.** `test_leader_blocks_every_backup`, and the expected failure `test_leaders_on_two_stripes_block_every_backup`.

**Cost.** About ten more round trips under every lock, if such a domain moves.
