# followers-slow-the-writers

State: fixed through servers.

**How it showed.** Eight followers of one busy column and 4,095 idle ones made its appends four times slower.

**Cause.** Each look read a word of every followed record, and the busy column set the pace.

**Fix.** A follower reads the stripe's news, and then only the records that it names. [The design](../following-many.md) has the options and the figures.

**Tests.** `FollowMany.IdleColumnsAreNotRead`, `.ALockersRowCostsAFewRecords` and `.AStewardsRowsCostWhatTheyAreAndFollowTheirReceipts`.
