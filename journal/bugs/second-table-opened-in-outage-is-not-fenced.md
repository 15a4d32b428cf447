# second-table-opened-in-outage-is-not-fenced

State: fixed.

Found by a model that tested stewards, tokens and leaders through mirrors.

**How it showed.** A leader opened a second `Table` while another stripe was out. That table's row landed after the takeover.

**Cause.** [The second table borrows the guard's life](second-tables-row-lands-after-takeover.md) unless it is of a restored copy. That was judged by a hash of the latest term of every stripe, so one stripe not yet heard from made it a copy. Missing evidence was taken for the less safe answer.

**Fix.** Two pools have the same servers if they share any address or any term's name.

**Test.** `test_second_table_opened_in_outage_is_not_fenced`.

**Cost.** None. By reading, tables whose URLs spell every address differently can still pass for copies, until the older has heard of a failover of every stripe.
