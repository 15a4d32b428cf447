# time-namespace-ends-hold-early

State: fixed.

**Who found it.** A model that tested every interface.

**How it showed.** A reader held a snapshot for an hour. A writer of the same PID namespace had a time namespace that was a day ahead, and dropped the held rows at once.

**Cause.** A hold's end is on its holder's steady clock. That clock was named by the boot and the PID namespace alone.

**Fix.** Outside the machine's first time namespace, the name has that namespace and its offsets too. Such a writer counts the hold's length from when it first meets it, as on another host. The region's clock is named in the old way, and is left so: a row's age goes by the slower of two clocks, so a jump of one adds nothing.

**Test.** `test_time_namespace_ends_hold_early`.

**Cost.** A paused holder's hold can last longer for a peer of another time namespace.
