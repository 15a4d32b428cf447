# truncation-erases-dead-truncators-rows-in-one-hold

State: fixed.

It was left by the fix of [dead-truncator-holds-up-next-owner](dead-truncator-holds-up-next-owner.md).

**How it showed.** A truncator died with its erasing unfinished. The next truncation did all of it in one hold, though another peer was waiting.

**Cause.** That was chosen, since truncations that each left the rest to the next might never finish.

**Fix.** A peer's first truncation after it has found that erasing unfinished joins the two ranges, and erases them in turns with the waiters. A truncation that meets the erasing of a live peer still finishes it in one hold, so that a stream of them ends.

**What failed.** The first try asked whether the hold had the erasing as its chore. Only a sweeper's has. The test then still failed, and turned out never to have reached the bug: the repair's own 5 ms had erased all of its 4 MiB. It now has 32 MiB.

**Test.** `Erasing.TruncationErasesDeadTruncatorsRowsInOneHold`. It looks at whether any erasing is left for later, and judges no time.
