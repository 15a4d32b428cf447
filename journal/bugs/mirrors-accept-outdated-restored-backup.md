# mirrors-accept-outdated-restored-backup

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A standby backup was restored. The live mirrors were later restored through their URL, and granted higher epochs. When the standby file took their place, they served it, and the epochs fell.

**Cause.** Only a lone server took a new restore number as it applied a restore's beginning. So the mirrors' marks stayed below the standby file.

**Fix.** Each mirror takes one too.

**Test.** `test_mirrors_accept_outdated_restored_backup`.

**Cost.** A few syncs on each mirror as a restore or a format begins.
