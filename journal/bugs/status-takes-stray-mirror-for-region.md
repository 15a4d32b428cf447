# status-takes-stray-mirror-for-region

State: partly fixed.

**Who found it.** A model that tried to break the fixes of drops, restores, transactions and `top`.

**How it showed.** A region was wholly down, and one of its old addresses had a mirror of another region. `status` and `metrics` showed that region's domains and epochs as ours.

**Cause.** The fix of [top-loses-mirrors-that-all-moved](top-loses-mirrors-that-all-moved.md) opened the region by the addresses that the one stranger gave.

**Fix.** A viewer takes up new addresses only if two of stripe 0's known ones answer for the region, which is the rule for any client.

**Test.** `test_status_takes_stray_mirror_for_region`.

**Cost.** None.

**What is left.** The table of mirrors still lists the stranger and its fellows, as it did before. With a URL alone, a stranger looks the same as our last mirror after the other two have moved. That scene is an expected failure.
