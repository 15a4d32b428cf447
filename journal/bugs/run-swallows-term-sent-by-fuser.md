# run-swallows-term-sent-by-fuser

State: open.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** SIGTERM to all that `fuser /path/to/fablock` lists never reaches the command. The release has it too.

**Cause.** That of [run-swallows-term-sent-by-program-path](run-swallows-term-sent-by-program-path.md): the witness still maps the program, so it is listed, and the front believes that the whole group had the signal.

**Why it is open.** Both that signal and a service manager's reach the front, the keeper and the witness, so only a witness that maps none of the program can tell them apart. These were weighed, and none built.

| Option | Price |
|---|---|
| A program of its own | One more file to install and find |
| The witness replaces its mappings with copies | 6 MB for every job, and executable memory, which sandboxes forbid |
| `cat` as the witness, reading a `signalfd` | It cannot be asked, so a slow one would pass for one that had nothing, and the signal come twice. `run` would also need `cat` |
| Passing the signal on whenever the keeper had it too | Every stop by a service manager would come twice |

**Test.** `test_run_swallows_term_sent_by_fuser`, an expected failure.
