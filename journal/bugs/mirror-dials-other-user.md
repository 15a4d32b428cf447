# mirror-dials-other-user

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** With no secret, another user listened at a stopped mirror's address, and the leader copied a private region to it.

**Cause.** Only incoming connections were checked against the file's mode.

**Fix.** A dialled connection gets the same check, and holds its messages back until it has passed. The check waits for the other end's first bytes,
since a socket that has not been accepted has no owner.

**Test.** `test_mirror_dials_other_user` in `tests/bugs/test_server_users.py`.

**Cost.** With no secret, a tunnel between mirrors must belong to a user who may write the file, as it already had to in the other direction.
