# stray-note-blocks-restore

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A reader left a note in a sticky folder. Root's next restore believed it, and used up the region's positions for good.

**Cause.** Every note of that table in the folder was believed.

**Fix.** Notes, and the marks and files that are read with them, go through [one function](restore-follows-taken-rows-link.md). A stranger's is as good as none.

**Test.** `test_stray_note_blocks_restore` in `tests/bugs/test_strangers_files.py`. The reader needs no forgery: it restores a backup of its own with a high `--above`.

**Cost.** A copy that is restored beside the note of a user who may not write it needs `--above`.
