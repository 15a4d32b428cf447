# set-aside-folder-lowers-epochs

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A region's folder was set aside, a backup was used in a new folder of that name, and the first folder was put back. Epoch 4 was granted after one above 2^40.

**Cause.** The first mark went with the folder, and the second is named after the identities of the file and the folder. So each folder had its own.

**Fix.** The state folder has one more mark, for a table at a path on a host, with only the restore number and the floors. The file's stamp now has the table's id, which backups share.
I first meant to name it after the path and the mount. That refuses an unrelated, older folder that is moved there, which is ordinary work. The host's name keeps mirrors that share a home apart.

**Test.** `test_set_aside_folder_lowers_epochs` in `tests/bugs/test_marks.py`. `test_an_unrelated_folder_may_take_the_place_of_a_restored_one` is the other side.

**Cost.** A second page in the state folder for each region and stripe.

**What is left.** A file of format 2 has no id until it is migrated by path, or restored. [A mirror whose host name changes](new-host-name-forgets-set-aside-folder.md) starts this mark anew.
