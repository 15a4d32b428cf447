# steward-cannot-map-large-region

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** By path, with 2 TiB in four stripes or 8 TiB in one, `fablock steward` said that it could not map the file. It then kept taking the offices from the senders and dropping them.

**Cause.** It mapped the file anew for each office, which used up the 128 TiB of addresses.

**Fix.** The offices that are being served share one mapping. It goes with the last of them, so the file can still be restored while the steward stands by.

**Test.** `test_steward_cannot_map_large_region` limits the steward's addresses instead of making so large a file.

**Cost.** None.
