# Tests of bugs that failed by luck

A model read the modules of `tests/bugs` and their harness, and repeated them for an hour with the runner's environment. About 12 modules ran at once on 4 cores of a busy machine, beside four writers of the disk for ten minutes.
[flaky-tests-in-python.md](flaky-tests-in-python.md) has the previous soak.

| What ran | Runs |
|---|---|
| Modules, with no stalls | 627 |
| Modules, while a tracer stopped one process of each test, or all of them, for 0.7 or 1.1 s after every 1.2 s | 320 |
| A selection of 19 cases: the witnesses, damaged revocations, `test_long_queues_fail_backup`, a signal in a source's opening, rotated logs, a dead job's rows and a crowded append | 40, with no failure |
| `test_neighbours` | 7 |
| `test_partial_write_backs` and `test_drops_power` | 12 more |

Most modules ran only three to five times, which can easily miss a test that fails once in 50. So a plugin also recorded how much of its limit each wait that succeeded had used.

| Test | How it was found | Cause | At fault | Change |
|---|---|---|---|---|
| Eight that restore a served region | They failed within minutes of each other | A queue for the lock of `/dev/shm` | The product | [Fixed](bugs/every-visit-locks-dev-shm.md). Later repeats had a `/dev/shm` of their own |
| `test_thaw_leaves_su_stopped` | Once, under the stalls | A process that is slow to act on its SIGSTOP is held by its cgroup, and never shows as stopped | The test | Every wait for a freeze accepts that too |
| `test_direct_cloned_child_writes_late` | Once, under the stalls | By reading, the child saw its revocation first and left, so it was not killed | The test | The child is stopped first |
| `test_run_n_leaves_dead_neighbours_lock` | Once, under the stalls | A try gives the job's end one second | The test | A try that took less must revoke. After a longer one, the next is judged |
| `test_direct_paused_repairer_holds_domain` | Once under the stalls, and it had used 4.8 of 5 s | It read an answer of 190 KB byte by byte, and a stall cut that short | The test | It asks for no value. Its limit was raised too, and [was put back](changed-tests-against-luck.md) |
| `test_with_many_locks_takes_quadratic_time` | 3 times | Taking 65,536 locks needs 4 to 7 s of a processor, which took over 60 s | The test | It judges processor time, and limits that in place of real time |
| `test_stripes_overfill_shared_disk`, `test_cut_off_timekeeper_keeps_old_rows` and five more | They had used up to 74% of a wait, or by reading | They still had the 5 or 10 s of an open bug's test | The tests | They wait with the usual patience. Each bug lasted for good, or for a lease of 120 s. All the limits but those of the first [were put back](changed-tests-against-luck.md) |
| `test_pipeline_example_skips_rotated_log` | By reading | It could see the worker look at a log that was still empty, and rotate that too soon | The test | A log has its line before it has its name |
| `test_timed_out_threaded_flush_eats_loss` | By reading | A thread that had not begun within 0.1 s was cancelled, and then awaited | The test | It waits for the thread |
| Loose expected failures whose peer may die | By reading | An order to a dead peer raised `BrokenPipeError`, which is not the expected error | The harness | The outcome tells of the death |
| Jobs with a short lease in `test_jobs` | By reading | A notice of `run` could come before the keeper's number | The harness | It passes over notices |

## What is left

- `test_long_queues_fail_backup` still needs its backup within 10 s, and **failed once**, in a last repeat of eight copies at once that was cut off before its 60 runs. It had passed about 45 runs before. Its backup took 3.9 s with no stalls and 7.6 s in both timed runs with them, so each lost round seems to cost about 3.7 s, and a second lost round fails it. That was not traced. With no deadline the old bug would pass, so the test is unchanged.
- `test_crowded_append_passed_more_than_n_times` fails if its waiter loses about 50 ms just before it announces itself. The old bug was a late announcement, so a test that waited for that would be less strict.
- `test_restarted_container_misses_disks_rollback` has 30 s in which to find its 30 prompt appends. No timed run used 5 s.
- About 30 tests of fixed bugs still allow 5 or 10 s for something. Only `test_joiners_restart_job_search` was seen to use half of that, during the queue for `/dev/shm`.
- A tool gives a silent server 3 s, so any test with a server can fail if that stands still for so long.

## A mistake

Linking the command again during a repeat failed four modules with `PermissionError`. Those runs are in the counts, apart from one of `test_neighbours`.
