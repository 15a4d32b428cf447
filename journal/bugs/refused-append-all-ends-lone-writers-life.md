# refused-append-all-ends-lone-writers-life

State: fixed.

**Who found it.** A model that tested the fix of [refused-append-all-fills-disk](refused-append-all-fills-disk.md).

**How it showed.** A server's disk had long had 45 MiB free, and there was one writer. Its `append_all` of four rows of 15 MiB gave `no_space`, and in three runs of four its life ended too. So it lost its other locks, and 22 MiB stayed taken.

**Cause.** The server offered room for the second row, and then began a checkpoint. Until a checkpoint ends, the pages that it has written count twice: the disk no longer has them, and the stripe still owes them. A trace showed the room fall
from 4,805 pages to none while 1,347 were written by the client. So the server refused a write that it had allowed, and that ends a life.

**Fix.** A write that lacks room while a checkpoint is under way steps out of the line, and is judged when that has ended or failed. Others pass it. That checkpoint goes on at full speed. My first version left it at its pace, and so kept a plain refusal waiting, which `FullDisk.IsNamedRefusesOnlyNewPagesAndIsFreedByADiscard` noticed.

| Option | Why not |
|---|---|
| Stop counting the pages that a checkpoint has written | Some file systems report them late. The server would then promise room that it lacks, and fail its checkpoint, which is worse |
| Hold the whole line | Every peer's locks and repairs would wait for one writer |

**Test.** `test_refused_append_all_ends_lone_writers_life`. Without the fix it failed in 2 of 6 runs. The finder's version went on to write a new page, which a disk so full may rightly refuse, so this one asks `check()`.

**Cost.** A write that is refused all the same hears so up to a checkpoint later, and its peer's other calls to that stripe wait behind it. Only the leader's own checkpoint is waited for: by reading, the followers' can still take back an offer.
