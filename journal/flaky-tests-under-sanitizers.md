# Tests of the command and the module, under the sanitizers and under stalls

A model read `tests/cli` and `tests/python`, the examples' tests, and the parts of `tests/arrow` that wait for something. It repeated them for 55 minutes with the runner's environment, up to 22 modules at once on 6 cores.
In the stalled runs, a tracer held one process of the test after another for 0.1 to 0.9 s. [flaky-tests-in-python.md](flaky-tests-in-python.md) has the earlier hunt.

| Build | Runs of a module | Failed | Runs of chosen tests | Failed |
|---|---|---|---|---|
| `tsan` | 132 | 4 | 205 | 0 |
| `asan` | 100 | 1 | 207 | 0 |
| Release | 34, of `arrow` and the examples | 1 | 168 | 0 |
| Release, stalled | 193 | 12 | 2,071 | 10 |

That is at most 14 runs of a module under one sanitizer, and mostly 1 to 5. `cli.test_restart` ran under neither. Stalls found far more than repeats did.

## Causes

| Test | How often | Cause | Change |
|---|---|---|---|
| `test_an_append_that_a_revocation_cuts_short_gives_a_token_that_settles_it`, by path | 1 run, after 760 s | It tried until a revocation met a small row's commit. That is 18 tries in 1,155, and 0 in 820 on a shared core. Its column filled up first | Its rows grow to 512 KiB, which 10 to 70% of revocations meet. It compares and drops every 100 rows. It now takes at most 9 s on one shared core |
| Two tests of a frozen command | 1 stalled run, and 3 of 3 with a starved command | They waited for state `T`. A command that does not act on its SIGSTOP within an eighth of the lease is held as it is, in state `S` or `t` | They take those too, `S` only in a frozen cgroup with SIGSTOP pending |
| `test_counts_outlast_the_peers_that_made_them`, and a timeout in `test_leaders`, through a server. By reading, one in `test_raw` | 3 of 18 under stalls, and 1 run | A server that is silent for 100 ms at the deadline is named instead of the holder | Through a server they pass over exactly that message, and [judge the next wait](changed-tests-against-luck.md). `tests/leader/timeout_message_test.cpp` makes the exact demand in the simulator |
| `test_mirrored_stripes_go_into_one_file_which_mirrors_can_serve_again`. By reading, one in `test_epochs` | 1 run under `tsan` | `fablock cluster` starts its command before the mirrors have a leader, and a tool waits 3 s for one. Filling two mirrors took longer | They wait until `status` shows the leaders. [The bug is open](bugs/command-runs-before-mirrors-have-a-leader.md) |
| `test_a_hold_is_timed_from_its_grant_and_not_from_its_wait` | 4 of 18 under stalls | An age is counted in the peer's own heartbeats, so a stalled holder seemed younger than its waiter | It waits for both ages. 0 of 96 stalled runs failed |
| `test_status_names_the_holder_the_waiters_and_what_is_dirty` | 1 of 48 under stalls | Waiters are listed by that age | The first gets a lead of 2 s. Only a longer stall can undo that |
| The alert on long waits, a waiter that keeps its place, and two tests with timers | By reading | A second look, a sleep of 0.3 s, and timers that were started outside the `try` | They use the first look, wait for the queue, and start the timer inside |
| Tests that kill or restart their server | By reading | Another test could take the port | The harness reserves it |

## A crowd of frozen jobs can starve its own server

Under `tsan`, on 6 crowded cores, the server of `test_run_crowds` fell behind, and its 40 keepers froze their commands. They did not recover in five minutes.
A frozen keeper looks every 5 ms, and scans `/proc` several times in each eighth of its lease. That took 0.3 of a core under `tsan`, and 0.1 in the release build beside 785 processes.
Each keeper has a session of its own, so a kernel with autogroups gives each as much time as the server's whole session. It takes a silence of half a lease to begin, and more frozen keepers than the cores can carry to last.
Beside fewer other tests, that module passed 3 of 3 runs under each sanitizer. **This is [not fixed](bugs/frozen-keepers-starve-their-server.md).**

## What is left

- `test_ls_and_metrics_give_kinds_bounds_and_refused_rows` never saw its counts in one stalled run, during that starvation. Most likely a write of counts gave up after its 500 ms, and they were lost. It passed 18 more stalled runs, and was not changed.
- Some tests judge a time of the product's own, and so cannot bear a stall of a second or two: the 1 s for what a command leaves running, leases of 1 s, and `append -w 2`.

## Failures that were the hunt's own

- Four more runs failed while those keepers, or two copies of `test_sizes`, had the cores: three ran out of 60 s, and one lost a job of `test_run_crowds`. They were not traced further. Beside a lighter load, the slowest command of `test_sizes` took 11 s under `asan`.
- Eight failed because `fablock` was being linked again.
- Two stalls of a keeper with a lease of 1 s ended its job with no message. A tracer that holds a keeper for six eighths of its lease passes for a debugger, and the reaper kills the command. Such a stall gave that in 3 of 3 tries.
