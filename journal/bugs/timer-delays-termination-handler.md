# timer-delays-termination-handler

State: fixed.

Found by a model whose part was not recorded.

**How it showed.** A standby had a timer of 0.1 s. After 16 s of waiting it ignored SIGTERM for about as long again.

**Cause.** So that a timer cannot starve a waiter, each restart doubled the time for which signals were put off. That time was shared by all of them.

**Fix.** Each signal has its own, which starts at zero. The same standby now obeys in 0.1 s. The timer's own handler is still put off.

**Test.** `test_timer_delays_termination_handler` in `tests/bugs/test_interpreters.py`.

**Cost.** None.
