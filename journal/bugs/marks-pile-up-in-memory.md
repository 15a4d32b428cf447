# marks-pile-up-in-memory

State: fixed.

Found by a model that tried to break the fixes. The marks are new.

**How it showed.** A region was deleted and made anew at one path 50 times. That left 100 marks in the state folder, and 50 twins of 8 KiB in `/dev/shm`.

**Cause.** A mark is collected only if its region's path is gone, and the path exists whenever a successor's mark is made.

**Fix.** Making a mark clears away all but the last four of its forerunners at that path. What exposes a folder that was [set aside](set-aside-folder-lowers-epochs.md) is the path's mark, which stays, and
which a table no longer gets unless it was served, restored, replaced or upgraded. Machines and containers may share a home and a path, so a forerunner must also have the same host name, device and folder above its own.

**Test.** `test_marks_pile_up_in_memory`, which now counts the twins too.

**Cost.** A region that five others have replaced loses its second mark, as a deleted one does.
