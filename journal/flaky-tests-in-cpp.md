# The audit, the C++ tests and the sanitizers: what failed by luck

This follows [the earlier hunts](flaky-tests.md). A model repeated the tests on seven cores, which it shared with builds, so most ran two to five times slower than their recorded times.
It left out those that call none of `pthread_create`, `fork` and `getentropy` in their first 0.7 s, which were 2,504 of 3,681.

| Suite | Tests | Runs | Failures |
|---|---|---|---|
| The audit | 1 | 17 | 5 |
| C++ and `bench_*`, in the release build | 1,151 | 2,724 | 0 |
| The same, under the thread sanitizer | 983 | 4,139 | 3 |
| C++ tests that other fixes added meanwhile, in the release build | 35 | 370 | 0 |
| `cli.*` and `python.*`, under the thread sanitizer | 31 | 44 | 0 |
| C++ and `bench_chaos`, under the address sanitizer | 885 | 885 | 0 |
| `cli.*` and `python.*`, under the address sanitizer | 22 | 24 | 2 |

Two more audits are not counted: the model relinked the client under one, and stopped the other. So few runs of each test find only the commonest failures.

## Causes

None was the product's fault.

| Test | How often | Cause | Change |
|---|---|---|---|
| The audit's `dead-guards`, `dirty` and `spared-lives`, through mirrors | 1 in 17 | A silent server made one thread's unlock fail. The fence then refused another thread's write with `revoked`, as the manual says. The judge took that for the death of the writer's own guard | `audit/fence.py` calls such a change `fenced`, if another guard of that process was open and met a silent server |
| The audit's `causes` | 1 in 17 | A flush reported rows that an old disk had refused 23 s earlier, since it was its thread's next flush. The judge allowed 20 s | A flush is explained by a row that was lost, or unread, since its thread's last flush began |
| The audit's `busy-server` | 1 in 17 | A client that was told to stop itself inside a call passed only eight such calls in a minute, most at odds of one in eight | One of its threads plays only those calls until it has stopped |
| `ServedTable.PeersAndTheirThreadsLoseNoIncrement/2` and `/4`, under the thread sanitizer | 2 in 2 | By reading, the interleaver takes a round trip for each word, so one run outlasted a guard's 2 s | It tells the client that the run has gone further, as a server that paces one does. 8 of 8 passed |
| The conformance tests on `served_mirrored`, under the thread sanitizer | 1 in 50 | The fixture opened the region before the first election had ended, and an opener waits only seconds | It waits for each stripe's leader |
| `cli.test_sizes`, under the address sanitizer | 1 in 1 | One command appended 20,000 rows through servers. That took 18 s in a small region with no follower, and its limit is 60 s | Five commands append the same rows. See below |
| `Life.ThatHasNotBegunYetMakesATryBusy` | 3 in 1,500 | It paused a neighbour to hold up a rejoin, but a joiner waits for only 2 ms | The rejoin is held at a mark. 2,553 of 2,553 passed |

An independent reader found the first forms of two changes too lax. One lost row had excused every later flush of its process, and all of a client's threads had sought the ambush, which left none in a plain hold.

## What is left

- The audit's `reconnect` lost lives in 2 of 17 runs. Both ran beside the sanitizers' tests, and the proxies' process was stalled for about 70% of the time, in pieces of under 200 ms. With less beside it, that was 3 to 15%. CI runs the audit alone, so the excuse was not widened.
  One thread for all the proxies, in place of one each, made little difference, and was dropped.
- After its change, `cli.test_sizes` once more took over 60 s for an append, which otherwise took 10 to 17 s. Two audits were then running on the same cores. In the release build 24 such appends took 1.1 to 6.8 s, with the load, and none hung. A stall has not been ruled out.
- The slowest tests under the sanitizers ran only once or twice, and nine of `cli.*` and `python.*` never ran under the address sanitizer.
