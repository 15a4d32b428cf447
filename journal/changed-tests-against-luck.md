# The tests that were changed against luck

An independent model read every existing test that was changed, moved or deleted after d1461a1b, and the changes to the README, the changelog, the manual and the bugs' journal.
It asked whether each new form still fails where the old one did, and whether it can fail by luck or hang. It ran the tests that it mended, in the release build on two crowded cores. The rest it only read, and it put no bug back into the product.

## Made strict again

| Tests | What had been lost | Now |
|---|---|---|
| `test_paused_holder_outlasts_its_hold`, `test_cut_off_timekeeper_keeps_old_rows`, both of `test_damaged_revocation_keeps_dead_holders_lock`, `test_uneven_disks_hang_mirrors`, `test_full_logs_deadlock_after_restart`, `test_direct_paused_repairer_holds_domain` | Limits of 5 or 10 s had become 60 s, though none was seen to run out. A hold of one second could have lasted for 59 | They have their old limits, and passed 3 runs of 3. The repairer's test still asks for no long answer. Its 4,000 locks took 0.5 to 1.1 s of their 5 s, in 20 tries |
| `test_counts_outlast_the_peers_that_made_them`, `test_a_stop_cancels_the_waits_inside_its_block_and_no_others`, `test_a_reader_with_no_seat_waits_for_a_writer_or_times_out` | Through a server they took "does not answer" in place of the holder's name. The C++ test had moved to the simulator, so they would all have passed if every timeout over a real socket had blamed the server | After exactly that message the next wait is judged, and one must name the holder. They passed 3 runs of 3. The simulator still demands it of the first wait |
| `test_with_many_locks_takes_quadratic_time` | Taking the locks had no limit but the runner's 900 s | It has 60 s of processor time, and passed its one run |

Another model then made three changes that the reader had asked for:

| Tests | What had been lost | Now |
|---|---|---|
| `SteadyPeers` | It had only two stripes, where `CommitTrips` had also tried the locks after a commit on one | All its tests run with one stripe and with two |
| Five C++ tests that tried a free domain through a real server | A try that always gave up on a real socket would have passed | `TableContract.AHeldDomainIsBusy…` repeats its try until one succeeds. The other four still wait for the lock, and `SteadyPeers` demands a first try's success in the simulator |
| `Relay.CarriesManyClients…` | Any error passed in a round that took 3 s | Only the client that does not read may fail, after those 3 s, and only with a closed or reset connection. A pause of 5 s was put in to try that, and 6 runs of 6 passed |

## Still laxer than before

| Tests | What passes now | Why it was left |
|---|---|---|
| `test_stripes_overfill_shared_disk` | Room that comes back after up to 60 s, where it had 5 s | It had used 3.7 s of those, so the old limit fails by a short stall. The bug lasted for good. Its truncations must now succeed, which is stricter |
| `test_run_n_leaves_dead_neighbours_lock` | A first try that takes over a second and revokes nobody | The product gives itself that second. The old bug failed every try, so it still fails the test |
| `ARelaxedBatchSees…` on mirrors, and the two counts of bytes of `WordClient` | A fault that only real sockets or real mirrors have | The simulator has the same checks and bounds |
| `RelayProcess.CostsNoRowAndNoLife…` | A relay that takes its callers only at a later try | That only sets the scene |
| `Partition.CostsAPeerItsLife…`, with the answers cut | A check that wrongly succeeds after the revocation, if the first write had given up | The test cannot tell it from an answer that the cut held back. The next write must be refused |
| `test_mirrored_stripes_go_into_one_file_which_mirrors_can_serve_again`, `test_a_note_that_another_machine_has_outdated_is_not_trusted` | New mirrors that take over 3 s to have a leader | The manual gives no time for that. But a user's command under `fablock cluster` [can fail as the test did](bugs/command-runs-before-mirrors-have-a-leader.md) |

## As strict as before

- The waits for a frozen command take two more states, and in both the process cannot run.
- The test of a revocation in an append still compares every row. If no revocation ever meets a commit, only the runner's limit ends it.
- `test_a_hold_is_timed_from_its_grant_and_not_from_its_wait` takes the silence out of the hold's age. The peer's age never had it, so the two are now alike.
- `FollowARunThatIsLongerThanTheLimit` and `test_callbacks_drop_lets_leader_lock_untold` had required a bug. `StalledTruncations` would have checked nothing without its change.
- Each test that lost its mark of an expected failure kept its scene, or widened it.
- The other changes reserve ports, or wait for an event that sets the scene.

## The documents

The two known issues that were removed, a relinked path and a steward's newest submission, each have a fix and a test that must now pass.

These sentences said more than the code does, and were corrected:

- A restore also forgets the deaths in a column where it leaves damaged rows, so more tokens give `truncated`.
- A moved file also goes unnoticed by a peer that has no `/proc` and may not search the path.
- A dead writer's row also comes back if the region had no room to note the older deaths.
- A new host name still hides a folder that was put back, from a mirror or with some state folders. That bug is only partly fixed.

These are open, and had no expected failure and no row among the known issues when this was read:

- The rest of [that last bug](bugs/new-host-name-forgets-set-aside-folder.md). The manual now asks for a lasting host name, which is a narrower promise.
- [A crowd of frozen jobs can starve its own server](bugs/frozen-keepers-starve-their-server.md). It now has both.
- A tester once saw an epoch go down after a restore in a container that had only the file, since that raised no note on the host.
