# checkpoint-fails-guards-write

State: fixed.

**Found by** a model that looked for tests which fail now and then. `test_returning_follower_fills_memory` failed beside a busy disk.

**How it showed.** A writer changed 5,000 scattered pages at a time, on a disk of 60 MB/s. Thirteen writes took under 80 ms each. The fourteenth was held for 2 to 3.6 s, and gave
`unavailable`, although the server said every 30 ms that it was working.

**Cause.** There were two. The pace gave writers all the memory that was left, even during a checkpoint that carried its pages and so freed nearly none. The next checkpoint then
began with no room, and held every writer until its end. And a client could not tell such a hold from a disk that has stopped, so it gave up on both after 2 s.

**Fix.** A checkpoint that frees less than 30% of the memory for changed pages now keeps the difference from the writers. The server also marks its "working" notice when the
client's writes wait for a checkpoint that has gone further since the last such notice. That restarts the client's count of silence, as an answer to another request does. A disk
that has stopped sends no such mark, so a guard still gives up on it.

**What each part gains.** With the new pace, the longest write of the case's last round took 1.3 s. That alone would pass the case, but not a slower disk or larger writes, since one
run can change 90 MB of pages. The notice covers those.

**Rejected, by reading.** The finder proposed to admit one request for each piece of the checkpoint. A piece writes 1 MB and a request can change 90 MB, so memory would reach
its hard limit, at which heartbeats wait too. A thousand waiting clients would also each wait for a thousand pieces.

**Test.** `test_checkpoint_fails_guards_write` in `tests/bugs/test_paced_writers.py`, whose holds last for more than 2 s whatever the pace.

**Cost.** The notice uses a field that was zero, and that earlier clients ignore. A call that has its locks now waits for as long as the server paces it, where it gave `unknown` after 2 s.
A single sync of over 2 s still gives `unavailable`.
