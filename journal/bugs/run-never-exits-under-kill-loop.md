# run-never-exits-under-kill-loop

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** `run` stayed for as long as a script sent it SIGTERM every 5 ms, though its command had died.

**Cause.** The lowest pending signal is taken first, so SIGCHLD never was.

**Fix.** The front asks after its keeper at every signal.

**Test.** `test_run_never_exits_under_kill_loop`.

**Cost.** A system call for each signal.
