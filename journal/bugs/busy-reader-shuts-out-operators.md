# busy-reader-shuts-out-operators

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A user who could only read sent runs of 80,000 reads on 60 connections. `revoke` and `append` got no answer.

**Cause.** Each connection had a limit, and the user had none. Every turn of the stripe's thread served all 60.

**Fix.** All connections that may only read share one connection's allowance in each round of confirmation. The rest wait in line, unparsed and paused. Counting turns of the loop instead would let a mirror gather all 60 while one round is under way, and answer them at once.

**Test.** `Leader.BusyReaderShutsOutOperators`.

**Cost.** Such users get about 512 KiB a round between them, and one can slow another.
