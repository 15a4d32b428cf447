# other-host-takes-over-beside-orphans

State: fixed, unless the reaper is killed as well.

Found by a model that turned the README's limits and the known issues into cases on real processes.

**How it showed.** Every `fablock` process of a job was killed, as by `killall`, and its host had no other peer. Another host took over after the lease, and the orphans wrote all through its command.

**Cause.** Only the command's first process died with the keeper, and no process was left that knew of the rest.

**Fix.** Every `run` now has a reaper above its keeper. It has another name, command line and executable, and it adopts the job when the keeper dies. It kills the job and then frees the lock. The keeper takes no lock until the reaper has changed its name.

**Tests.** `test_other_host_takes_over_beside_orphans`.

**Cost.** Each `run` has one more process, and loads the program once more.

**What is left.** Somebody who kills all three processes and spares the command gets the old overlap: `test_other_host_takes_over_from_unseen_orphan` is still an expected failure. [../outliving-the-keeper.md](../outliving-the-keeper.md) shows that only a PID namespace closes that, and why it is not the default.
