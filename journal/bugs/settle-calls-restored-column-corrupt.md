# settle-calls-restored-column-corrupt

State: fixed.

Found by a model that checked a record of requests under load.

**How it showed.** A row was lost in a restore. After three more crashes its token failed with `corrupt`, in a sound column.

**Cause.** The restore's cut had left the log of three, and a position in the restore's gap was taken for damage.

**Fix.** The cut is spilled: see [tokens.md](../tokens.md). Past the horizon too, a position in a gap or inside a later row now settles as not committed.

**Test.** `test_settle_calls_restored_column_corrupt` in `tests/bugs/test_tokens.py`, and `Cuts.PastTheHorizonAPlaceInsideALaterRowIsNoDamage`.

**Cost.** See [tokens.md](../tokens.md).
