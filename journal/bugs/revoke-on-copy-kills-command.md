# revoke-on-copy-kills-command

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** `revoke` on a copy of a file killed the original's command.

**Cause.** It ended the job first, and only the `direct` revocation that followed asked whether the file was a copy.

**Fix.** `refuse_copy` comes first, on either back end. Opening a table calls it too, since a joiner that found every seat of a copy silent
ended their jobs without ever being admitted.

**Test.** `test_revoke_on_copy_kills_command` tries `revoke`, a joiner, `restore` and `init --force`.

**Cost.** `revoke` on a copy of a shim file, which did nothing of use, is refused.
