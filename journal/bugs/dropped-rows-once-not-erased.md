# dropped-rows-once-not-erased

State: no bug was found. The recorder waits less than the manual allows, and that gives the same sight. Its one record is lost, so this is not proven to be the cause.

**Who found it.** A model that recorded a whole pipeline on three stripes, with seed 73319 at a load of 125. It found 189 dropped rows still in the servers' files. That record was not kept.

**The first attempt.** We ran release 0.5.0 with that seed and layout once, and six more runs by path, through one server, on stripes and through a relay, at loads of 70 to 320. Each searches the files for every dropped row at its end, and none found one.

**The second attempt, on format 6.** The guess was that a dead truncator's rows are never erased. So three truncators and two writers ran on three stripes, and a timer killed the truncators inside their calls, of one column and of two. In four runs 159 truncators died and 11 servers were killed. Every row had a marker. Once the last peer had stayed for 2 s, the file had no dropped row. In the three runs that also counted the kept rows, the search found all of them.

**The likely cause.** Dropped bytes leave a server's file only at a checkpoint. That comes 1 ms after the drop for each changed page, between 1 and 30 s, in this release and the last. The manual says "about two seconds, or 30 on a busy stripe". The recorder waits for 4 s. With no fault, we dropped 189 rows just after changing other pages:

| Changed pages | Dropped rows in the file after 4 s | All had gone after |
|---|---|---|
| 0 | 0 | 1.7 s |
| 2,000 | 0 | 3.0 s |
| 6,000 | 188 | 7.1 s |
| 10,000 | 188 | 11.3 s |

The search never saw one of the 189, even at once. So a stripe with about 16 MiB of changed pages is enough, if the recorder's last peer finishes an erasure.

**Why nothing was changed.** A checkpoint within 4 s of every drop could write a busy stripe's pages several times as often.

**Tests.** `DiscardedBytes.LeaveThePagesAndTheLogWithinASecondOrAtAStop` and `DiscardedBytes.BusyLogKeepsDeletedRows` cover the file, and `ContendedTruncation` the dead truncators.
