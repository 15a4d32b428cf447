# refused-key-asks-for-epoch

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `fablock init --force URL` with a key that had been removed exited with 64, and asked for `--above`.

**Cause.** A server that has refused its own disk shows no table either, and a format of that one does need `--above`. Both refusals have the same code.

**Fix.** After a refusal, the format first connects as a restore would, which such a server allows. If that is refused too, it fails with that cause, and exits with 77.

**Test.** `test_format_with_a_removed_key_is_refused_as_such` in `tests/bugs/test_one_address.py`.

**Cost.** One more connection, only after a refusal.
