# unreadable-path-confirms-after-move

State: partly fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** A daemon opened its table in a folder of mode 700 and gave up its rights. Its file was moved aside, and 100 of 100 appends were confirmed two seconds later. The same happened after `chroot`, and when the operator moved in a new folder that only root could search.

**Cause.** When the path could not be followed, the look asked only whether the file had any name.

**Fix.** It then also asks `/proc/self/fd` what the file is called, which needs no right to the path, and compares that with the answer at the opening.

**Test.** `test_unreadable_path_confirms_after_move`, for a moved file and a moved folder.

**Cost.** One `readlink` at each opening. A program that may not search its path makes four system calls for each look, where it made two. Such a program takes any move for a loss, even if a link still leads to the file.

**What is left.** After `chroot`, or with no `/proc`, a move still goes unseen, and the test's cases with `chroot` are expected failures. A descriptor of `/proc/self/fd` would serve, but [is a way out of the new root](chroot-ends-table.md). Nor is a redirected link seen on a path that may not be searched.
