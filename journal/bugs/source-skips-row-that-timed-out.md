# source-skips-row-that-timed-out

State: fixed.

**Who found it.** A model that read the code of sources.

**How it showed.** Only in a test of `OpenSource` on two threads. A row whose caller had left with `unknown` turned out not to be committed, just as the next call began. That call's row was then queued, so the source's offset passed a row that had not landed.

**Cause.** `end()` takes the queued offset back, and finds that offset already due. `expect()` takes no lock. If it has read the old queued offset, it takes the due one for done, and replaces it.

**Fix.** `end()` also notes the offset under the queue's mutex, and `enter()` checks that note.

**Test.** `OpenSourceRace.SourceSkipsRowThatTimedOut`. It needs luck to fail without the fix, and none to pass with it.

**Cost.** One comparison for each row of a source.

**Not chosen.** A mutex in every `expect()`. That runs before the check for a fork, so a child could wait for it for ever.
