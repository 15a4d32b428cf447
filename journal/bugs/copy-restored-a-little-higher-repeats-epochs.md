# copy-restored-a-little-higher-repeats-epochs

State: fixed.

Found by a model that followed every recipe in the manual.

**How it showed.** A region was restored, and used. A backup was then restored on another machine, with the `--above` that the tool's hint gave, and moved into the place. It was accepted, and epochs and positions repeated.

**Cause.** The mark refused only a floor that was no higher than its own. That is where the place's epochs began, and not how far they went.

**Fix.** The floor of positions must be higher too. It rises by one whole step for each restore below `--above`, so it shows whether that number was above the place's last restore.
Two kinds of place knew no floors at all. A forced format made new marks, so it now stamps its floors if a restore is below them. And only the mirror that led a restore saw its floors, so the mirrors' reports now carry them.

**Test.** `test_copy_restored_a_little_higher_repeats_epochs` in `tests/bugs/test_restore_notes.py`, by path and served, and with a right `--above`, which is accepted. The two after it have those places.

**Cost.** A copy that knew nothing of the place's last restore needs one more there, even if no epoch was granted in between. A report has 16 more bytes after a restore.
