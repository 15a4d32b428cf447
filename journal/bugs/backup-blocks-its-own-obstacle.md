# backup-blocks-its-own-obstacle

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** Leaders made tied appends in short terms. The backup took the column, waited a second for the leader who was waiting for it, and failed after twelve
such rounds.

**Cause.** Every round took the locks in the same order.

**Fix.** The next round takes the obstacle first. All its waits are bounded, so leaving the usual order cannot deadlock.

**Test.** `test_backup_blocks_its_own_obstacle`.

**Cost.** Each such leader still stalls its column for one round, and there are only twelve.
