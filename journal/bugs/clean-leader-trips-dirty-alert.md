# clean-leader-trips-dirty-alert

State: fixed.

Found by a model that built a pipeline from the manual.

**How it showed.** After the first failover, the manual's alert on `fablock_domains_dirty` fired for as long as any leader lived.

**Cause.** `mark_clean()` is stored only at the unlock, and the total counted held domains too.

**Fix.** The total counts only dirty domains that no live peer holds. A live holder has been told, and what it will leave is not known yet. Each domain's own flag is shown as before.

**What else was considered.** Storing the mark at once would add a write, which can fail, to a call that cannot.

**Test.** `test_clean_leader_trips_dirty_alert`.

**Cost.** A domain that stays dirty and is held at every scrape is no longer in the total. `fablock_domain_dirty` still has it.
