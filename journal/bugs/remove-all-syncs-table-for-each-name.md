# remove-all-syncs-table-for-each-name

State: fixed.

**Who found it.** A model that tested the fixes of disks and restores. [The sync before a removal frees its pages](power-loss-gives-new-domain-deleted-bytes.md) had brought it.

**How it showed.** By path on ext4, removing 2,000 empty domains took 4.4 s where it had taken 0.45 s, and other peers' creations timed out behind it.

**Cause.** Each name synced the whole lock table, which other peers kept making dirty, and then its extent, even if that had never been written.

**Fix.** A batch syncs its entries once, and only the extents that were used. A growth syncs the whole table so that no deleted entry comes back, but a removal needs only its own.

**Test.** `test_remove_all_syncs_table_for_each_name` counts the syncs.

**Cost.** Each used domain still takes a sync of its own, under the catalogue's lock. No tester has run this form.
