# one-crash-slows-every-short-program

State: fixed.

Found by a model that tested the fixes of calls and rows.

**How it showed.** In a served region of 2,000 datasets, one crash made every later short program take 300 ms to close.

**Cause.** [The search for dropped rows](../erasing.md#what-an-ended-life-leaves) took three round trips for each dataset. A closing peer dropped it after 250 ms, and so left it to the next, which started again.

**Fix.** It reads 256 domains' heads in one round trip. And a closing peer sees out a search that is moving, for up to 10 s.

**Test.** `Leftovers.OneCrashSlowsEveryShortProgram`.

**Cost.** One program's close pays for the whole search. While a column with dropped rows stays held, each short program still searches, and waits 250 ms for it.
