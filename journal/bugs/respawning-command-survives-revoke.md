# respawning-command-survives-revoke

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A script that starts itself again and exits went on writing beside the next owner.

**Cause.** Processes were killed by number after a listing of `/proc`, by when the script had another.

**Fix.** The keeper kills its own children until none is left, and an outsider follows the new numbers: see [suspects.md](../suspects.md).
Freezing had the same mistake, and now repeats until a round stops nobody.

**Test.** `test_respawning_command_survives_revoke`, ended by each of the two, and
`test_respawning_command_is_frozen_while_the_lock_is_in_doubt`.

**Cost.** An outsider reads `/proc/loadavg` and the limits of whatever starts during its scan.
