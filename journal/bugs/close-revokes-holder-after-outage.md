# close-revokes-holder-after-outage

State: fixed.

Found by a model that tried to break the fixes of backups, `run` and the sweep.

**How it showed.** A holder 80 to 150 ms from its server was revoked in 13 of 60 tries, by a program that closed its table just after an outage.

**Cause.** The fix of [short-lived-programs-never-free-silent-holder](short-lived-programs-never-free-silent-holder.md) watches such a holder for a second. A peer whose connections died silently may wait 0.8 s and four round trips before it dials again.

**Fix.** Through word servers the watch lasts 2 s, for `fablock run` too. The watcher cannot know the holder's round trip, so one that is over about 150 ms away can still be too late. It has then been silent for its lease.

**Test.** `ShortLives.CloseRevokesHolderAfterOutage`.

**Cost.** The close or try that revokes takes a second longer.
