# marks-pile-up-in-memory

State: open.

Found by a model that tried to break the fixes. The marks are new.

**How it showed.** A region was deleted and made anew at one path 50 times. That left 100 marks in the state folder, and 50 twins of 8 KiB in `/dev/shm`.

**Cause.** A mark is collected only if its region's path is gone, and the path exists whenever a successor's mark is made.

**Not fixed yet.** The old marks are also what exposes a folder that was [set aside](set-aside-folder-lowers-epochs.md) and comes back. One mark for the place would have to stand for all of them.

**Test.** `test_marks_pile_up_in_memory`, an expected failure.
