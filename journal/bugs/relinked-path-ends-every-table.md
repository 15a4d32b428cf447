# relinked-path-ends-every-table

State: fixed.

**Who found it.** A model that tested the fixes of disks and `run`.

**How it showed.** A busy writer had opened `cur/pool`, and somebody ran `rm cur; ln -s d cur`. All 20 tables ended for good, saying that the file had been deleted, moved or replaced. `ln -sfn` did no harm. A table that was opened as `../d/pool` ends in the same way when its first working folder is removed.

**Cause.** Since [appends-confirmed-into-deleted-file](appends-confirmed-into-deleted-file.md), each receipt asks whether the path still leads to the file, where a peer used to look a few times a second. So even a short gap is seen. The answer was final, and the stored path kept its `..`.

**Fix.** The refusal itself is needed, since another program may be formatting a new region at that path. So the life still ends, and calls give `bad_region` while the path leads elsewhere. But if the file still has some name, the keeper goes on trying. Once the old life is revoked and the path leads to the same file again, it asks the marks as a new opening would, and rejoins. A call that finds the path back waits for that. A deleted file, or one that the marks refuse, ends the table for good.

The stored path is resolved up to its last `..` when the file is opened.

**Test.** `test_relinked_path_ends_every_table`, `test_a_table_rejoins_without_its_locks_once_its_file_is_moved_back` and `test_a_table_outlasts_the_folder_that_its_path_climbed_out_of`. `test_a_table_stays_ended_if_another_region_had_its_path_meanwhile` holds the other side.

**Cost.** A table whose file was moved aside looks at its path twice a second until it is closed. A gap that is seen still costs every lock, and a reader with no seat must be opened again.

**Not chosen.** A new mapping, as after a full disk, would have left the old life unrevoked while the path was away. Letting calls wait through the gap would hang those with no deadline on a file that never comes back.
