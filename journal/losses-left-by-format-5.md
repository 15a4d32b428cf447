# The losses and wrong answers that format 5 left

The last round named fixes that nobody had built, and leads that nobody had run. Each file has its options and its cost.

| Bug or lead | Outcome |
|---|---|
| [A halved transaction](bugs/power-loss-halves-transaction-unnamed.md) | Fixed, for milliseconds on a disk |
| [A peer with no descriptor](bugs/peer-with-no-descriptor-has-no-witness.md), [a failed allocation](bugs/failed-allocation-hides-lost-row.md), [Polars objects](bugs/polars-objects-are-stored-as-pointers.md), [a plug-in](bugs/unloaded-plug-in-crashes-exit.md), [linkers](bugs/gold-and-mold-refuse-library.md), [a lease](bugs/lease-fails-opening.md) and [the benchmark's sources](bugs/benchmark-stalls-on-full-sources.md) | Fixed |
| [Another user's run](bugs/recreated-file-runs-two-commands.md), [root and an owner](bugs/disk-snapshot-passes-for-another-user.md), [a mounted file](bugs/mounted-file-confirms-after-deletion.md), [a page that went back](bugs/page-that-went-back-repeats-epochs.md), [a dead writer's row](bugs/power-loss-brings-back-dead-writers-row.md) and [a server's file](bugs/restore-of-servers-file-spares-command.md) | The named fix is built, and a narrower known issue is left |
| [A new host name](bugs/new-host-name-forgets-set-aside-folder.md) | No rule can tell it from a second machine |
| [A container's restore](bugs/containers-restore-is-hidden-from-hosts-note.md) | Real, and a new known issue |
| [A dataset's numbers](bugs/dataset-numbers-jump-with-no-restore.md) and [backups under load](bugs/backups-run-out-of-time-under-load.md) | Real, but no wrong answer. Two attempts to speed the backups failed |
| [Rows that were not erased](bugs/dropped-rows-once-not-erased.md) | It did not come back. The recorder waits 4 s, where the manual allows 30 |

## Existing tests that changed

| Test | Change |
|---|---|
| `test_power_loss_halves_transaction_unnamed` | No longer an expected failure, and a restore that only names the columns no longer passes |
| `test_peer_with_no_descriptor_has_no_witness` | No longer an expected failure. It has a second case, for descriptors |
| `test_mounted_file_confirms_after_deletion`, `test_restore_of_disk_that_went_back_spares_command` | No longer expected failures |
| `test_disk_snapshot_of_a_private_region_passes_for_root` | Its old case passes. A new one, with `/var/tmp` cleaned, is the expected failure |
| `test_recreated_file_overlaps_other_users_paused_run` | Its old case passes, since the format is refused, which the test now accepts. A second case formats as the old user, and a third, with the lock deleted, is the expected failure |
| `test_another_files_failed_write_back_costs_no_restore` | It reads the lower half of the stamp's word, which has the count that it is about |
| `test_power_loss_brings_back_dead_writers_row` | Only its comment. Its expected failure now stands for a region with no room |
| `UnsyncedDisk` | It can let every page go back, and can fail a sync. It copies a stripe at once, and chooses among the same versions as before |

With the functions of `column/saving.hpp` made empty, `PowerLossInATransaction` and the test of the spilled cut both fail. The syncs were not removed one at a time.
