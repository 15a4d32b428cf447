# old-client-closes-restored-stripe

State: fixed.

Found by a model that reviewed the design.

**How it showed.** Mirrors went back to one backup twice. An idle client of the first return then closed the stripe as an old disk.

**Cause.** A restore by path left the restore number at 0, so the client took both for one history.

**Fix.** The first server of a file takes the file's restore number. The client is told that the region has been restored since.

**Test.** `test_old_client_closes_restored_stripe` in `tests/bugs/test_old_mirrors.py`.

**Cost.** The servers of several stripes need copies of one restored file, as the manual says. Copies that are restored one by one refuse each other.
