# The C++ tests, the benchmark's and the manual's, under stalls

This follows [the earlier hunts](flaky-tests-in-cpp.md). A model read the tests that use real threads, processes and sockets, and repeated them in the release build on two crowded cores.
It stalled them in three ways. Only the last found much, since most tests bear a stall of everything, and break when a client runs while its server does not.

| Stalls | Tests | Runs | Failures |
|---|---|---|---|
| A tracer stops all threads, one process or some threads for 0.7 s, up to 8 times | C++ tests that need under a second of a core | 1,682 | 0 |
| The same, up to 25 times | `bench_chaos`, `bench_machines`, and the followers of `bench_command` | 62, of which 10 were skipped | 0 |
| A preloaded library sleeps 5 to 900 ms at random: after a look at the clock, an unlock or a thread's start | The same C++ tests | 925 | 0, and 7 out of time |
| The same | Twelve suspects, and the mirrors' tests | 316 | 1 |
| Either of those | The manual's `sh` blocks, but for those that compile or simulate, and its Python programs | 135 | 2 |
| A server's thread sleeps 220 or 300 ms after one in 3 to 30 of its reads | C++ tests with servers | 736 | See below |

Runs were ended after 90 or 150 s, with 28 to 90 at once. The 22 tests that ran out of time were repeated with less beside them, and passed: 21 in under 50 s, and one at its second repeat, in 59 s.

## Causes

The manual's `fablock cluster demo` failed by [a bug of that command](bugs/revoked-demo-peer-fails-cluster.md). No other failure was traced to the product. A client takes a server for silent after about 100 ms. It then sends its run again, a try gives up, and a call that is past its deadline names the server.
Checks that need a prompt server are now in the simulator, in `tests/server/steady_link_test.cpp`.

| Test | Seen | Cause | Change |
|---|---|---|---|
| `Leaders.ATimeoutNamesTheHolder/tcp` | 4 times | The server was late at the deadline | In the simulator, for a lone server and for mirrors. By path it is as before |
| `WordClient.SmallAccessesTravelAtTheirOwnSizeAndNeighboursJoin` | Once | It counts bytes, and more were sent to a late server | In the simulator, with the same bound |
| `WordClient.AHundredTasksShareOneRunAndEachHasItsOwnDeadline` | By reading | The same | The same |
| `ARevocation.ThatIsStillUnderWayOutlastsTheClosingOfItsPool` | Once | A pool that closes waits 250 ms | In the simulator. It fails if that wait is taken out |
| `MutexTest.BackingOffFromASecondDomainLosesNoNoticeOfTheFirst/tcp` | Once | A try of a free domain gave up | Through a real server the free domain is waited for. The simulator has the tries |
| `CTest.TheNextOwnerHasAHigherEpochAndSeesTheWrites/tcp`, `TableContract.AHeldDomainIsBusyOrTimesOutAndOthersAreNot` on servers, `CommitTrips`, `Exit.LetsAStaticGuardUnlockOverAWordServer` | By reading | The same | The same |
| `BatchContract.ARelaxedBatchSees…/served_mirrored` | Once | By reading, the stalled leader was replaced, and volatile writes go with their leader | It runs on simulated mirrors, and on every other back end as before |
| `Partition.CostsAPeerItsLife…/1` | Once, and at once with a lease of 3 s | The write gave up after 2 s, and the server answered the check that followed before the revocation. The cut held that answer back, and the test took it for a later one | A call that succeeds is followed by a write, which must be refused |
| `Relay.CarriesManyClientsOnOneConnectionThoughOneStopsReading` | 9 times | Its client read nothing for over 3 s, so the server dropped it | Such a round does not count, like one whose client went by itself. A drop within 3 s fails the test |
| `RelayProcess.CostsNoRowAndNoLife…` | Twice, and at once if the relay turns its first caller away | A peer that the relay keeps waiting for 100 ms connects by itself for good, so the scene was never set | It makes new peers until two are relayed. The checks follow once, as before |
| `PassingShortage.OfMemoryThreadsOrDescriptorsOnlyHoldsAServerUp` | Twice | By reading, its newcomer said nothing during a slow store of 8 MB to the disk, and strangers get 5 s | The newcomer speaks when the store or the shortage ends, whichever is first |
| `test_parts_outlive_their_server_and_merge_into_one_verdict` | By reading | It let go of a port that the kernel had picked | An idle socket holds it |

The changed tests that still have real servers, apart from `CommitTrips` and the last, then passed 140 of 140 runs under the servers' stalls. Those two passed 20 of 20 each. None was run under a sanitizer.

## What is left

- Seven tests failed when a server was slow for seconds on end, most of them with a stall at every third read. They met limits of 2 s or more, such as a guard's and a tool's, and were not changed:
  `FirstWrite.IsSeenThroughAfterAnInterrupt` and `OutlastsARestartOfTheServer`, `Served.AThousandScatteredWrites…`, `CommitTrips`, the fixture of `served_mirrored`, `Restore.BringsAnyOneOldStripe…` and `Cluster.RunsServersAndPeersAsProcesses…`. Those causes are by reading.
- An opener said that stripe 0 "was never used" in the failure of `ARevocation` above, whose region had a revocation and never a peer. That was not traced.
- The stage `hardware`, the rest of `install` and the manual's C and C++ programs were only read. Tests of over 5 s were not repeated.
- `bench_machines` picks ports and lets them go, but they lie below those that the kernel hands out, and no other test listens there on 127.0.0.1.
