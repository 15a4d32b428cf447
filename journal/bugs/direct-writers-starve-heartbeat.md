# direct-writers-starve-heartbeat

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A healthy process with 24 writing threads fell silent and was killed.

**Cause.** A seat has eight notes for open stores, and the heartbeat had to win one like any writer.

**Fix.** The first note is only for a thread that has called `expedite()`.

**Test.** `Direct.DirectWritersStarveHeartbeat` parks writers in the middle of their stores. It replaces a test that rested on luck and a
lease of 0.5 s.

**Cost.** A peer has seven stores open at once instead of eight.
