# power-loss-rewinds-offset-in-half-dropped-block

State: fixed.

**Who found it.** A model that tested the operator's tools.

**How it showed.** `drop_before` took all of a source's rows, up to offset 100, from a block that had one more row. After a loss of power the source opened at 1.

**Cause.** Offsets were stored and synced only for blocks that went whole.

**Fix.** The sync of [drop-and-power-loss-erase-synced-rows](drop-and-power-loss-erase-synced-rows.md) takes in the block that stays, and so its stamps.

**Test.** `test_power_loss_rewinds_offset_in_half_dropped_block`.

**Cost.** The same as for that fix.
