# wide-backlog-is-read-row-by-row

State: fixed through servers.

**How it showed.** A backlog of 10 KB rows took hundreds of times as long from 2,048 columns as from 16.

**Cause.** Each column had an equal share of 16 MiB. A share that held no whole row was thrown away, and an ordinary read then fetched one row.

**Fix.** Columns take turns at shares that hold whole rows. [The design](../following-many.md) has the options and the figures.

**Tests.** `FollowMany.AWideBacklogTakesAFewRoundTrips`.
