# upgraded-place-forgets-its-restore

State: fixed.

Found by a model that tried to break the fixes of disks and mirrors.

**How it showed.** A lone server's region was restored by an earlier release, and then upgraded. A copy from before that was [restored elsewhere with too low an `--above`](copy-restored-a-little-higher-repeats-epochs.md), moved in and served. Epochs repeated.

**Cause.** Earlier releases did not stamp their floors, and only a migration by path took them from the catalogue's root. So the server's marks had none.

**Fix.** At each start, a lone server's marks hear the root's floors, if a restore is below them. The note beside the file was weighed, but a trial restore raises it too, and its copy would then be refused.

**Test.** `test_upgraded_place_forgets_its_restore` in `tests/bugs/test_restore_notes.py`.

**Cost.** Two lines are read at a start.

**Later.** Mirrors read the root too, and [no longer send floors in reports](../founding-and-losses.md#floors), which a mirror of format 2 misread: `test_upgraded_mirrors_forget_their_restore`.

**Format 1.** Its root lies in another line, and its restores raised no position, by which the marks tell a restore that knew of the last one. The marks now hear that line too. Where the positions never jumped, a copy must be 2^39 epochs
above the place. Before this, mirrors granted epoch 1099511627787 after 1099511627807. Both tests now run on a file that 0.1 restored, as does `test_upgraded_path_forgets_its_restore_of_format_1`.
