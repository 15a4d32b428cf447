# migrated-column-cannot-grow

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A format 1 column of 36 MiB with 22 MiB free behind it could not grow to 38 MiB after the upgrade.

**Cause.** There were two, and I found the second only when mending the first changed nothing. The migration marked every column as having dropped
rows to erase, for which a growth moves. And it put the space for offers directly behind the column.

**Fix.** Only a column that has been truncated is marked, and offers take the far end of a gap that follows a domain. A column that format 1 did
truncate still moves at a growth, until its next truncation.

**Test.** `FromVersion1.MigratedColumnCannotGrow`.
