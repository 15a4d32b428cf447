# half-the-news-strands-a-grant

State: fixed.

Found when an unrelated change shifted the simulator's timing, and two tests of [two-deaths-strand-a-grant](two-deaths-strand-a-grant.md) began to fail.

**How it showed.** As that bug did. A waiter died, and the holder granted it the domain and died too. Both were marked as swept, and the domain stayed held until somebody asked for it.

**Cause.** A peer hears of a neighbour's death from its own watch, which asks about a few seats only, and its sweeper starts at once. The rest of the roster comes a round trip or two later. So the holder's sweeper took the grant for a live
waiter's, and the waiter's sweeper had passed already. The model of the sweep missed it, since its sweepers see every revocation.

**Fix.** A pass begins by asking for every seat's revocation. The question travels with the read of the catalogue's count, so a reclaim takes no more round trips.

**Not chosen.** Asking after the pass, which delays the swept mark and needs a second pass after any news. Making every question cover all seats, which costs most when peers are late.

**Test.** `SweepsDuty.HalfTheNewsStrandsAGrant` runs the older scene under 23 more seeds. Four of them fail without the fix.
