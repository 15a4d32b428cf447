# forced-init-skips-damaged-record

State: fixed.

Found by a model that tested the core.

**How it showed.** As a lead, from reading: a forced format left out a record that it could not read.

**Cause.** Its margin of 2^32 is for what is granted while it runs. A busy domain can be further ahead of the others than that.

**Fix.** With a damaged record or root it takes a restore's margin. The same model saw a format fail after its rename, with no mark and a full disk: the mark's page is now taken before anything is changed.

**Test.** `ForcedFormat.ForcedInitSkipsDamagedRecord`. The full disk has no test.

**Cost.** None.
