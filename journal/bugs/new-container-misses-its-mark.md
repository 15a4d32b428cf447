# new-container-misses-its-mark

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** A file was bound into a fresh container for each job. The second container was refused for a missing mark.

**Cause.** On overlayfs a folder has the image's identity until its first change. The file recorded that one, which every fresh container has.

**Fix.** Peers and servers ask for the place after they have made the mark.

**Test.** `test_new_container_misses_its_mark` in `tests/bugs/test_marks.py`. It tries peers only.

**Cost.** Two `statx` calls at each visit.
