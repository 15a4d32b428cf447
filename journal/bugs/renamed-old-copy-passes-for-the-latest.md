# renamed-old-copy-passes-for-the-latest

State: fixed.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** An old copy was written over a region's file, and the file was then renamed. It was used with no restore, and five confirmed rows were missing.

**Cause.** Every mark was named after the file's path.

**Fix.** The state folder and the memory each keep a further mark, which is named after the file itself: its inode and birth time, its volume and its pool. [Witnesses of a disk](../witnesses.md) says why the table's id would not do.

**Test.** `test_renamed_old_copy_passes_for_the_latest`, for a renamed file and a moved folder, by path and served.

**Cost.** Two more small files for each region, and one more unsynced write for each visit and each flush of a server.

**What is left.** A file system that keeps no birth times gets no such protection. The marks of files that seem to have vanished are kept only for the latest 32.
