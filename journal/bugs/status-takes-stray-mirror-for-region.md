# status-takes-stray-mirror-for-region

State: fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** A region was wholly down, and one of its old addresses had a mirror of another region. `status` and `metrics` showed that region's domains and epochs as ours.

**Cause.** The fix of [top-loses-mirrors-that-all-moved](top-loses-mirrors-that-all-moved.md) opened the region by the addresses that the one stranger gave.

**Fix.** A viewer takes up new addresses only if two of stripe 0's known ones answer for the region, which is the rule for any client.

That left the table of mirrors, which still listed the stranger and its fellows. With a URL alone, a stranger looks the same as our last mirror after the other two have moved, so neither may be shown as healthy.
`ask_mirrors()` now believes an origin only if two of some stripe's addresses answer for it, or are known to one that does. Otherwise the server counts as unreachable, and the remark gives the addresses that it knows.

**Test.** `test_status_takes_stray_mirror_for_region`.

**Cost.** The last mirror of three is shown as unreachable, with that remark, if the URL spells the other two differently than the servers do.
