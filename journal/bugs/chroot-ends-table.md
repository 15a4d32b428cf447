# chroot-ends-table

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A program called `chroot` after opening a region by path. Its table took the file for deleted, and lost its locks.

**Cause.** The look for a replaced file goes by the absolute path.

**Fix.** The table remembers which folder was the root. Under another root the path says nothing, so it asks only whether the file still has a name, as it already did for a program that has given up its rights.

**What I did not build.** A descriptor of the region's folder would see more, but it is a way out of the new root, and it would miss a folder that is moved away.

**Test.** `test_chroot_ends_table`, which also shows that a deletion is still noticed.

**Cost.** One `stat` at each open. Such a program [does not notice that the file has been renamed](unreadable-path-confirms-after-move.md).
