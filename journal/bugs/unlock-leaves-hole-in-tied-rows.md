# unlock-leaves-hole-in-tied-rows

State: fixed.

Found by a model that tested the core by path, with guards, ties and deadlines. The release has it too.

**How it showed.** A leader unlocked while tied rows waited. Steps 0 to 1,024 were cancelled, and step 1,025 landed.

**Cause.** The unlock cancels the rows one at a time, while commits go on taking from the same queue. A row for several columns also ends by itself, and so lets those behind it through.

**Fix.** Whoever takes rows for a commit cancels those whose unlock has begun. No row is cancelled before that moment, and none is taken after it. Cancelling the newest first would have closed only the first way.

**Test.** `Ties.UnlockLeavesHoleInTiedRows`.

**Cost.** None.
