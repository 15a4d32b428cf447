# old-copy-restored-aside-hides-lost-rows

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A nightly `cp` of a region was restored under its own name, and then moved into the region's place. The restore exited with 0 and named no loss, though five confirmed rows were missing.

**Cause.** Marks were found by the file's name alone. Under a new name there were none, and the restore's higher number then outranked those of the old name.

**Fix.** The restore of a copy looks for every mark of its pool: in its own folder, beside each note that it can find, and in the state folder. One that has counted more is a loss, which needs `--accept-loss`. A server that starts on a copy does the same, except that it does not follow the notes, and tells the restore. [Witnesses of a disk](../witnesses.md) has the options.

**Test.** `test_old_copy_restored_aside_hides_lost_rows`, by path and served, in the region's folder and in another. It also shows that a copy which lacks nothing needs no option.

**Cost.** A trial restore of an old `cp` needs `--accept-loss`. So does that of a whole copy, if another copy of the pool has been restored and used on the machine. A backup has a pool id of its own, and needs nothing.

**What is left.** On another machine, or for another user in another folder, no mark is in sight. Such a restore finds no note either, and asks for `--above`. Rows that the original takes after the copy's restore are not named when the copy is moved over it.
