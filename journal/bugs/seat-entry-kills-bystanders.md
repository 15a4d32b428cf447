# seat-entry-kills-bystanders

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** One user wrote all ones into a seat, and another user's `fablock append` killed every process of its own user.

**Cause.** A job's mark is its `RLIMIT_LOCKS`, any value from a seat was looked for, and all ones is the default.

**Fix.** A limit counts as a mark only if its upper half is a possible process number, which neither the default nor any limit below 2^32
has. The mark has since become [a digest](seat-names-another-regions-job.md), which needs no such rule.

**Test.** `Jobs.SeatEntryKillsBystanders`.

**Cost.** None.
