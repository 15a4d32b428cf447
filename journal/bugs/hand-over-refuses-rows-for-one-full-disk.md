# hand-over-refuses-rows-for-one-full-disk

State: fixed.

**Found by** a model that looked for tests which fail now and then. `test_full_follower_of_two_stripes_never_refilled` failed in 3 of 23 runs with paused mirrors.

**How it showed.** One mirror's disk was full, and the other two had gigabytes free. At a routine hand-over a row was refused with `no_space`, and its writer lost its life and its locks.

**Cause.** A leader goes by the second largest room, and counted a follower that had not yet answered in its term as having none. A full mirror still stores entries, since its log
is allocated beforehand. If it answered first, the new leader served, and took the full disk's room for the stripe's.

**Fix.** The leader now also works out how much more room it would have if the unheard follower turned out to have some. While that is above zero, a write that lacks room waits, and
so does a question about room whose answer would be no, or a small offer that may yet double. A follower is given up 3 s after the term began, or after it could last store entries.

**Rejected.** The finder proposed to wait only for a follower that is connected. A connection that breaks, or a mirror that is restarted for an upgrade, would then still cost a
writer its life. A time covers those too, and only a refusal rests on it. To hold every question during that time would have stalled each failover on disks with under 4 GiB free.

**Tests.** `OneFullDisk.HandOverRefusesRowsForOneFullDisk` in `tests/mirror/strain_test.cpp`. Its neighbours pause the leader, restart a follower, and check that the refusal still comes.

**Cost.** With one disk full and another mirror gone, `no_space` comes up to 3 s later, and a guard may give `unavailable` first.
