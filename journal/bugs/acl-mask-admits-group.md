# acl-mask-admits-group

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A file was shared with one user by an access list. A member of its group, who could not open it, read and appended through the server. After `init --force` that member could open the file too.

**Cause.** With a list, the mode's group bits are its mask. The server took them for the group's rights, and a format copied the mode without the list.

**Fix.** `FileAccess` reads the list and judges a user as the kernel does. It gives the list to a new file, a mark and a note, and takes away one that they inherit from the folder. Where the group or the list cannot be given, the group gets no more than everybody.
The list's format is the kernel's own, so it needs no further library.

**Test.** `test_acl_mask_admits_group` in `tests/bugs/test_strangers_files.py`.

**Cost.** None. A user whom the list names is now admitted.
