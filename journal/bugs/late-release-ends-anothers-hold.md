# late-release-ends-anothers-hold

State: fixed.

**Who found it.** A model that tested the C and C++ interfaces.

**How it showed.** A query was paused while it released its hold. Its dataset was removed and made again, and its late write then ended another query's hold.

**Cause.** The line was read and then cleared with no lock.

**Fix.** A hold is cleared under its dataset's lock.

**Test.** `RetentionsLeftovers.LateReleaseEndsAnothersHold`.

**Cost.** A release takes the lock, and so borrows the dataset from any steward.
