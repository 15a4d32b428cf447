# ruined-origin-and-killed-creator-block-backup

State: fixed.

**Who found it.** A model that tested the fixes of the operator's tools.

**How it showed.** One column's origin was ruined, and a peer was killed while it created or removed another domain. Every backup with locks then failed with `corrupt`, after 5 of 60 kills.

**Cause.** The backup first finishes a change that was cut short, which decodes every entry. It left that out only for a damaged root.

**Fix.** Whatever damage keeps it from finishing the change, it copies the catalogue as it is, under the catalogue's lock. The restore settles the change, as it would in the original.

**Test.** `HalfChanged.RuinedOriginAndKilledCreatorBlockBackup`.

**Cost.** None.
