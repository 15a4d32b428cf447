# try-lock-refuses-everybody

State: fixed.

Found by a model that tested the core.

**How it showed.** Two processes called `try_lock` on a free domain at the same moment, and often both were told `busy`.

**Cause.** Both lost the splitter. Each then made one brief repair and one more try, and gave up if the other's flag or claim had spoiled either.

**Fix.** A call with no time gives up only for a rival that it sees *after* it has withdrawn its own claim and flag. That rival has yet to look, and will not see this one.
So the last to look finds nobody, repairs, and tries again. No random pause is needed.

**Test.** `Refusals.TryLockRefusesEverybody`: 6,000 rounds of two to four callers within 3 µs, each of which must have exactly one winner.

**Cost.** None where the domain is held. The rounds are bounded at 16, for a damaged domain on which no repair succeeds.

**What is left.** A try still gives way to a sweeper that is in the middle of repairing the domain.
