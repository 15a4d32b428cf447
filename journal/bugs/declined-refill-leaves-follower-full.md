# declined-refill-leaves-follower-full

State: fixed.

Found by one failure of `test_full_follower_of_two_stripes_never_refilled` on an overloaded machine. Commit 354f4fdc has the same code.

**How it showed.** For a minute after the truncations, the smallest mirror had every entry of both stripes and still said that its disk was full.

**Cause.** A leader sends a full follower [at most one copy a minute](smallest-mirror-stays-full-for-good.md), and began that minute when it offered one. A follower declines if its checkpoint has found room meanwhile, as when the other stripe
of its file has just been wiped. Its backlog then fills the disk again, with the truncation in its log and behind the stuck checkpoint. An offer was also lost with its connection.

The failed run left only its last status. A build that held one stripe's offer back until the other's wipe had made room gave the same status on real processes, and with the fix it settled. The follower had room for 80 to 170 ms, and the test passes
if it happens to look then. Two things in that status misled: `copied_bytes` is 0 once a copy has ended, and stripe 1's election is the usual hand-over to its preferred mirror.

**Fix.** The minute begins when the follower has given up its log. Until then the leader makes one offer at a time.

**Test.** `RefillOffer.ThatWasDeclinedIsMadeAgain` and `RefillOffer.ThatWasLostIsMadeAgain`.

**Cost.** None. A follower that takes a copy and fills up again still waits for the rest of the minute.
