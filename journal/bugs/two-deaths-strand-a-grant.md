# two-deaths-strand-a-grant

State: fixed.

Found by a model that tried to break the fixes. [One sweeper for each death](../one-sweeper.md) brought it in; the release was free of it in 80 trials.

**How it showed.** A waiter was killed, and 10 to 40 ms later so was the holder, behind a server 4 ms away. Both were marked as swept, and `status` showed the domain held by the dead waiter for good. Only a later `lock` freed it.

**Cause.** The waiter's sweeper had passed the domain while the holder lived. The holder had not heard, granted it to the waiter, and died, so its own note of a grant to the dead went with it. The holder's sweeper found the record, left it to the
waiter's sweeper, and dropped it from its leftovers, since the holder was no longer in it.

**Fix.** A record that is granted to any dead life stays a leftover of every death whose pass saw it. It is repaired by that life's sweeper, or else as soon as that life is marked as swept.

**Not chosen.** Letting the finder repair it at once. After many deaths, several sweepers would again collide on the same domains.

**Cost.** While several deaths are unswept, one's swept mark may wait for a granted domain of another's.

**Test.** `SweepsDuty.TwoDeathsStrandAGrant`. Its first form passed without the fix: the second sweeper must hear of the deaths before the first is marked, and less than a turn before.

**The attempt to break it.** The finder's script, which failed within 14 trials, passed 40. No new tester has tried.
