# note-left-by-init-vouches-for-mirrors

State: fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** A file was made on an administrator's machine, and sent to the mirrors. They were restored from elsewhere. A restore of an older backup on the first machine did not ask for `--above`, and epochs fell.

**Cause.** Only a mirror that starts in sight of a note outdates it. One that stayed behind counted as complete for ever.

**Fix.** `init --mirrors 3` outdates its own note. A file from a plain `init` may become a mirror too, so a backup also records that it was made of mirrors, and no note is complete for its first restore.

**Test.** `test_note_left_by_init_vouches_for_mirrors` in `tests/bugs/test_restore_notes.py`. Each half of the fix has a case that needs it.

**Cost.** A word in the stamp. A file that was made for mirrors needs `--above` even before they have served it.
