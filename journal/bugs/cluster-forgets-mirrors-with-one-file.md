# cluster-forgets-mirrors-with-one-file

State: fixed.

**Found by** a model that tested the servers, mirrors and relay.

**How it showed.** With `FILE.mirror1` lost, `fablock cluster FILE` started lone servers, which refused the file.

**Cause.** It looked only for that file to tell whether the region has mirrors.

**Fix.** It looks for either of the other two.

**Test.** `test_cluster_forgets_mirrors_with_one_file` in `tests/bugs/test_cluster_command.py`.

**Cost.** None.
