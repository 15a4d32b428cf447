# relocatable-install-doubles-signals

State: fixed.

**Who found it.** A model that tested the fixes of hosts and jobs.

**How it showed.** With a library that is found by `$ORIGIN`, as in an unpacked bundle, one Ctrl-C reached `run`'s command twice.

**Cause.** The fix of [run-swallows-term-sent-by-program-path](run-swallows-term-sent-by-program-path.md) has the loader start the witness from `/proc/self/fd/N`, so `$ORIGIN` was `/proc/self/fd`. The witness died in the loader,
and the front then passed every signal on.

**Fix.** The loader gets the program's real path. The witness blanks that argument, so that `pkill -f fablock` still misses it.

**Test.** `test_relocatable_install_doubles_signals`, which looks at where the witness found its library.
