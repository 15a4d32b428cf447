# upgraded-place-forgets-its-restore

State: partly fixed.

Found by a model that tried to break the fixes of disks and mirrors.

**How it showed.** A lone server's region was restored by an earlier release, and then upgraded. A copy from before that was [restored elsewhere with too low an `--above`](copy-restored-a-little-higher-repeats-epochs.md), moved in and served. Epochs repeated.

**Cause.** Earlier releases did not stamp their floors, and only a migration by path took them from the catalogue's root. So the server's marks had none.

**Fix.** At each start, a lone server's marks hear the root's floors, if a restore is below them. The note beside the file was weighed, but a trial restore raises it too, and its copy would then be refused.

**Test.** `test_upgraded_place_forgets_its_restore` in `tests/bugs/test_restore_notes.py`.

**Cost.** Two lines are read at a start.

**Later.** Mirrors read the root too, and [no longer send floors in reports](../founding-and-losses.md#floors), which a mirror of format 2 misread: `test_upgraded_mirrors_forget_their_restore`.

**What is left.** A restore that 0.1 made, which has no test.
