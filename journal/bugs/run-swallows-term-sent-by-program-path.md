# run-swallows-term-sent-by-program-path

State: open.

Found by a model that tried to break the fixes. The release has it too.

**How it showed.** `kill $(pidof /path/to/fablock)` did not end the job, which ran on with the lock.

**Cause.** The witness has changed its name but not its executable. It got the signal too, so the front believed that the whole group had, and did not pass it on.

**Not fixed yet.** The witness would have to exec another file. Meanwhile signal the process that you started, or its group.

**Test.** `test_run_swallows_term_sent_by_program_path`, an expected failure.
