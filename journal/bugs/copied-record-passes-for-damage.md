# copied-record-passes-for-damage

State: fixed.

Found by the fault search, in `swarm/all/277/16/1000`.

**How it showed.** A reader with no lock got `corrupt` for a sound record.

**Cause.** A read that meets two writes can see any mix of their words, so a cell believes a mix only when it sees it twice running. `RingCopy` let the cell look twice at one copy. The release has that too, and [reads with no start](read-with-no-start-is-truncated.md) now make more copies.

**Fix.** It looks once. A record that is not whole only means that the copy is not of one moment.

**Test.** That seed, which `sim.search` runs.

**Cost.** None.
