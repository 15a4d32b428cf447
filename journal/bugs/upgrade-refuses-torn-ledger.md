# upgrade-refuses-torn-ledger

State: fixed.

Found by a model that followed up earlier leads.

**How it showed.** The power failed while format 1 saved its ledger, and tore the spare copy. That release served the file. The upgrade called it damaged.

**Cause.** The migration wanted both copies whole, since the broken one might be the newer.

**Fix.** A broken copy is passed over if it looks like a tear: its revision is next to the whole one's, and it agrees about the condition, the restore, the home and the boot. Accepting any one whole copy would let damage hide a recorded fault.

**Test.** `test_upgrade_refuses_torn_ledger`. `Version1.WithEitherLedgerDamagedIsRefused` is the other side, unchanged.

**Cost.** Damage further on in the newer copy looks like a tear, and can lose its last revocation. No program of that format can reach the new server. A tear in a save that changed one of those four is still refused.
