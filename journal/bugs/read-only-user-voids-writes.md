# read-only-user-voids-writes

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A user who could only read the file sent pinned reads in a peer's stream. The peer's next writes passed for repeats: they were
acknowledged and never made.

**Cause.** The parser listed what a reader may not do, and a pinned read, which is recorded, was not on the list.

**Fix.** It lists what a reader may do: attach as an observer or for control, read plainly, and ask for revocations, written ranges and disk use. The
server also clears a reader's wish to be served first. The library's observers never pin, since they never write.

**Test.** `test_read_only_user_voids_writes` in `tests/bugs/test_server_users.py`.

**Cost.** None.
