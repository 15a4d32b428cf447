# second-operator-restore-repeats-epochs

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** One operator restored a backup in another folder and moved it into place. The region's owner later restored another backup, and got the same epochs.

**Cause.** The note that stayed in place never heard of the first restore, and was still trusted.

**Fix.** A restore stamps its floors into the file. They pass to the mark when the file is used, and a note is read together with the mark and the file beside it. So joining never writes a note.
The mistake has a mirror image: the visitor's own note, in the folder where copies are restored, never hears of the owner's restores. A note no longer counts as complete where a copy was restored and nothing has been used.

**Test.** `test_second_operator_restore_repeats_epochs` in `tests/bugs/test_restore_notes.py`. The two take turns twice.

**Cost.** The visitor is asked for `--above` each time.
