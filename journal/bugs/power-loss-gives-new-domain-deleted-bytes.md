# power-loss-gives-new-domain-deleted-bytes

State: fixed.

**Who found it.** A model that tested the core with a record.

**How it showed.** By path on ext4, a program removed a domain, made another in its space and wrote it, and the power failed. After a restore that named nothing, the new domain had the old one's bytes. With other pages written back, the old domain was back with the new one's.

**Cause.** A removal freed its extent with no sync. The table's pages are overwritten in place, while the punched hole waits for the file system's journal.

**Fix.** A removal waits until the disk has the domain's entry and its erased extent, and only then frees the pages. So does whoever finishes a dead remover's work, which has no test. A growth already waited in the same way.

**Test.** `test_power_loss_gives_new_domain_deleted_bytes`, for both orders.

**Cost.** The catalogue stays locked for that wait. A loop that made, wrote and removed a column from Python on ext4 went from 1.9 to 3.9 ms a turn, in one run each on a crowded machine. Servers and memory pay nothing.

**The attempt to break it.** A new tester cut the power around 617 removals, and found no domain with another's bytes. The code from before brought a removed domain back in 45 of 154. That was the first form, which synced the whole table. It [made `remove_all` slow](remove-all-syncs-table-for-each-name.md), and on a slow disk its syncs [get bystanders revoked](neighbours-fsync-on-slow-disk-revokes-holders.md).

**Not chosen.** Waiting when the space is next given out would need a record of which free pages are not yet on the disk.
