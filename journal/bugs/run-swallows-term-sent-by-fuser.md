# run-swallows-term-sent-by-fuser

State: open.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** SIGTERM to all that `fuser /path/to/fablock` lists never reaches the command. The release has it too.

**Cause.** That of [run-swallows-term-sent-by-program-path](run-swallows-term-sent-by-program-path.md): the witness still maps the program, so it is listed, and the front believes that the whole group had the signal.

**Not tried.** A witness that is a program of its own would end it, at the price of one more file to install and find.

**Test.** `test_run_swallows_term_sent_by_fuser`, an expected failure.
