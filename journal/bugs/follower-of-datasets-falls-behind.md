# follower-of-datasets-falls-behind

State: fixed through servers.

**How it showed.** With 50,000 rows a second in 512 datasets, a follower had a row after about a second.

**Cause.** It took a snapshot of each dataset in turn, in several round trips each.

**Fix.** A snapshot is made from the log's frames, which come in the same batch as the columns'. [The design](../following-many.md) has the options and the figures.

**Tests.** `FollowMany.DatasetsShareTheirRoundTrips` and `.ADatasetsRowsComeOnceThroughPackingsBlocksAndNewColumns`.
