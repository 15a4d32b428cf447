# upgrade-takes-room-of-free-domains

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A region of format 3 for 64 domains had 56, of which the first eight were removed. Format 3 can make 16 more of the default size. After the upgrade, the last two give `pool_full`.

**Cause.** `place_offices()` counts only the largest gap. If that cannot hold every free index, the offices take up to a quarter of it, and the default size stays as it was.

**Fix.** It counts the domains that fit into all the gaps, leaves the largest gap room for the rest, and lowers the default size until every free index has room. As before, that size gives up an eighth at most.

**Test.** `test_upgrade_takes_room_of_free_domains`. The last commit of format 3 wrote its region, and the stamp's mark of use was cleared as in `tests/cli/regions/make`.

**Cost.** Such a region's default size is a little smaller. One that format 4 has migrated already keeps its size.

**A test of the fix.** A model that had not written it ran 12 upgrades of a region with a gap, and killed two joiners after 1 to 180 ms. Every free index had room. It upgraded no striped region.
