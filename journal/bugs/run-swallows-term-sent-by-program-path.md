# run-swallows-term-sent-by-program-path

State: fixed.

Found by a model that tried to break the fixes. The release has it too.

**How it showed.** `kill $(pidof /path/to/fablock)` did not end the job, which ran on with the lock.

**Cause.** The witness has changed its name but not its executable. It got the signal too, so the front believed that the whole group had, and did not pass it on.

**Fix.** The witness has the dynamic loader run the program again, so its executable is the loader. Blocked and pending signals survive that.

| Other option | Why not |
|---|---|
| Ask whether the keeper had the signal too | A service manager signals it and the command as well |
| `cat` as the witness, read through `/proc` | It cannot take a signal off its list, so each would need a new witness |
| A small program of its own | One more file to install and to find |

**Test.** `test_run_swallows_term_sent_by_program_path`.

**Cost.** Each `run` starts the program once more, beside its other work. Until it has, and in a static build, the witness is listed as before.
