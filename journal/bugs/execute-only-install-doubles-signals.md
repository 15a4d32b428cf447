# execute-only-install-doubles-signals

State: fixed.

**Who found it.** A model that tested the fixes of `direct` and of moved copies.

**How it showed.** With the program installed at mode 711, one Ctrl-C reached `run`'s command twice.

**Cause.** The fix of [relocatable-install-doubles-signals](relocatable-install-doubles-signals.md) dropped an `open` of the program, whose failure had also kept the witness from handing an unreadable program to the loader.

**Fix.** The witness asks whether it may read the program, and otherwise stays as it is.

**Test.** `test_execute_only_install_doubles_signals`, which fails without the fix.
