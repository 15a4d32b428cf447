# signal-handler-in-growth-keeps-catalogue

State: fixed.

Found by a model that tested the interfaces.

**How it showed.** Through a word server, a Python signal came while `guard.grow()` had the catalogue's lock, and its handler opened a new column. The process hung, and no other could create a domain.

**Cause.** A guard's calls [run the handlers in place](signal-handler-spoils-guards-read.md), and the handler queued behind its own thread.

**Fix.** A thread notes that it holds or waits for the catalogue, and a second call of that thread and peer that would wait for it is refused with `invalid_argument`, as for a pinned domain. That covers every use of the catalogue, and not only growth.

Putting the handlers off until the catalogue is released would have let the call succeed. But a wait for a paused holder or a silent server could then not be ended by a signal.

**Test.** `test_signal_handler_in_growth_keeps_catalogue`.

**Cost.** The handler's call fails. One that goes through a second `Table` of the same region is another peer's, and still waits, as it would for any lock of the first.
