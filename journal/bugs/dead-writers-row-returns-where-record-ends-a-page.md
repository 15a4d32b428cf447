# dead-writers-row-returns-where-record-ends-a-page

State: fixed.

Found by a model that tested the fixes of disks and `run`.

**How it showed.** A writer was killed with a row stored, which reached the disk. The next writer committed a row of the same size in its place. The power went when the disk had only the page of the column's record. The restore named no loss, and readers got the dead writer's row. It showed in about 1 column in 16.

**Cause.** [A dead writer's rows are not erased](power-loss-brings-back-dead-writers-row.md), because a restore knows them by the cut. That takes the cut to reach the disk with the record. But the cut is in the head line, four lines after the record, and a page may end between them. The tests used a region's first domain, where none does.

**Fix.** The cut is trusted only if both lines share a page. Otherwise the rows are erased and synced, as an abandoned draft is.

**Test.** `PowerLossAfterADeath.DeadWritersRowReturnsWhereRecordEndsAPage`.

**Cost.** In those columns, the first append after a writer has died with rows stored waits for a sync, under the lock.

**Other option.** A sync of the head line's page would wait as long, and be a second way to do one thing.
