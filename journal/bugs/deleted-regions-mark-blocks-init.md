# deleted-regions-mark-blocks-init

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** One user deleted a region in a sticky folder. Another's `init` of that name was refused for the leftover mark, which only the first could remove.

**Cause.** A format replaced a stranger's mark by unlinking it.

**Fix.** Where that is not permitted, the marks take a name with the owner's id. That name counts only if it belongs to the region's owner, or anybody could hide the true mark by making it.

**Test.** `test_deleted_regions_mark_blocks_init` in `tests/bugs/test_marks.py`.

**Cost.** Two more `stat` calls to find a mark. The first user's note stays too, so a restore there asks for `--above`.
