# unit-restart-deletes-shm-regions

State: fixed.

Found by a model that tested the operator's tools, under a real systemd in an emulated machine.

**How it showed.** A region in `/dev/shm` was shared with the group `fablock`. After `systemctl restart fablock-server` it was gone, with its rows.

**Cause.** The unit had `RemoveIPC=yes`, from the usual list of hardening. At every stop systemd then deletes whatever the user or the group owns in `/dev/shm`.

**Fix.** The setting is gone. The server makes no such object, so it guarded nothing.

**Test.** `test_unit_restart_deletes_shm_regions` reads the unit, since the suite has no running systemd.
