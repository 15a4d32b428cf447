# restored-clone-shuts-user-out-of-original

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** Three mirrors' files were copied, and the clone was restored before anything used it, as the manual says. Every program of that user then failed on the original, saying that it had an old disk and needed a restore.

**Cause.** A restore first looks at the servers as an ordinary client. That saved the clone's position, with its own new terms, in the record that [goes by the file](rollback-at-new-address-passes-client.md), which the original shares. `init --force` looked in the same way.

**Fix.** Those looks still read both records, but save only the one that goes by the addresses.

**Test.** `test_restored_clone_shuts_user_out_of_original`.

**Cost.** None. A position that only a refused restore has seen no longer counts at another address. Any other command on the clone before its restore still has the old effect, which is why the manual asks for the restore first.
