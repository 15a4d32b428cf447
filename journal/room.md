# Room on a server's disk

A page reaches the file at a checkpoint, long after its write was acknowledged, and the checkpoint cannot refuse it. One that finds no room never ends, the log fills behind it, and then not even the truncation that would make room can be logged.
So a page must be refused when it is first written. The old test was one bit, about the leader's own disk and its own stripe.

| Option | Verdict |
|---|---|
| Give up a stuck checkpoint for a later one that has the truncation | It needs pages of its own first, and by then the log is full |
| `fallocate` each new page as it is admitted | Exact, but a system call for each on the loop. Such pages also look like holes to `SEEK_DATA`, so a discard would pass them over |
| Each stripe takes its share of what is free | An idle stripe's debt stands while a busy one uses up the rest |
| A counter in the process | Stripes of one file may have processes of their own |
| Count pages, and tell the others | Chosen |

None but the last was built.

**Stripes** show each other what they owe as the length of a lock far past the file's end. That needs no write, and goes with a dead server. Each tells of 512 KiB more than it owes, and asks again when that is used up or after 5 ms.
Only pages that are holes in the file count: [overwritten ones did at first](bugs/overwrites-make-other-stripe-refuse-rows.md).

**Followers** send their room with each answer, and the entry up to which it holds. The leader goes by the second largest of the three, less what it has admitted since. A mirror of format 2 ignores the extra bytes, and counts as having plenty.

**A run's pages are counted,** with those of runs that are still under way. Before, one run of scattered words could take 80 MiB past a limit that kept 2 MiB spare. Nothing is counted while 4 GiB are free.
My first version let a small write in after a large one had been refused. An existing test asks for one answer, so 264 KiB must now be free for any new page.

Other files on the disk are not seen until they are written, and neither are other stripes while a reader locks the whole file.
