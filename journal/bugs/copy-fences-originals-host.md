# copy-fences-originals-host

State: fixed.

Found by a model that tested the core.

**How it showed.** `init --force` or `revoke` on a copy ran the fence command against a host of the original.

**Cause.** A copy's seat was let through once its process had exited, as if nothing was left to harm. The fence takes the whole host.

**Fix.** It now holds only for a file of format 1, which has no stamp to tell a copy by. Deleting it altogether was tried first, and
left such a file's dead peers with nobody to revoke them.

**Test.** `test_copy_fences_originals_host`.

**Cost.** None.
