# Tests in Python that failed by luck

A model repeated the pytest suites of the release build for 95 minutes, with the runner's environment: up to 16 modules at once on 7 cores of a busy machine. Two writers kept the disk busy for a third of the time.
For nine minutes, up to four of the tests' processes at a time were also stalled for up to 0.25 s, in the way of `scripts/test soak`. [flaky-tests.md](flaky-tests.md) has the earlier soaks.

| Suite | Modules | Runs of a module | Fewest of one module |
|---|---|---|---|
| `bugs` | 153 | 1,583 | 8, apart from the newest |
| `cli` | 15 | 113 | 6 |
| `python` | 16 | 115 | 6 |
| `arrow` | 7 | 66 | 5 |
| `examples` | 2 | 14 | 6 |
| `runner` | 1 | 7 | 7 |

There were 277 more runs of selections: the tests that judge a time or a count, those that kill at random, the newest ones, and `test_neighbours` without its real-time thread.
So few runs of each module can easily miss a test that fails once in 50.

| Test | How often | Cause | At fault | Change |
|---|---|---|---|---|
| `test_damaged_record_halves_transaction_in_backup` | 1 run | One of its 20 kills tore the record whose bit it then flips | The product | [Fixed](bugs/flipped-bit-ruins-torn-record.md) |
| `test_two_mirrors_that_go_back_together_are_refused_by_a_new_client` | 2 of the first 3 | A connection that came after the alarm was told of a restore | The product | [Fixed](bugs/stopped-mirrors-claim-a-restore.md) |
| The table of calls, as a cell opened a reader | 2 runs, each beside four or five other such modules | Eight cells' relays shared an interpreter, whose lock each start of a process holds. A reader's opening gives up after 3 s | The harness | Each cell has a process, and each module counts as four processors. With six modules on 7 cores, the p99 of a caller's set-up fell from 5.5 to 2.5 s |
| `test_long_queues_fail_backup` | 2 of about 55, both on crowded cores. After the fix, 0 of 58 | Its backup took over 10 s. None of 131 measured ones took over 7.2 s | Not fully traced | [One cause of slow backups is fixed](bugs/lucky-first-lock-slows-backup-again.md) |
| `test_a_named_tuple_finds_a_column_that_another_peer_has_added` | 1 run | A cache was keyed by a reused address | The product | Fixed separately |
| `test_direct_paused_repairer_holds_domain` | 1 run, under the stalls | A peer's answer of over 190 KB was cut short. Most likely a stall interrupted its write, whose rest an unbuffered Python drops | The stalls | None |
| `test_counts_outlast_the_peers_that_made_them` | 1 run, under the stalls | `run -w 1` blamed a silent server, and not the holder. Most likely the server was stalled at the deadline, and then the manual allows that | The test rests on 100 ms | None |

## What held

- All tests share the marks in `/dev/shm`, and each new region clears away those of regions that seem to have gone. Beside 5,000 new regions in 200 s, the modules that move, copy and roll back files passed 57 of 57 runs.
- `test_crowded_append_passed_more_than_n_times` and nine other tests that looked lucky by reading passed 30 of 30 runs, ten at once.

## A mistake

An experiment left about 50 busy peers on the same 7 cores for ten minutes. Six modules then ran out of time, and so did a restore in `test_needed_restore_leaves_command_running`. Those runs are in the counts, and were not traced.
