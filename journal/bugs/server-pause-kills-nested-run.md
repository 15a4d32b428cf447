# server-pause-kills-nested-run

State: fixed.

Found by a model that tried to break the fixes.

**How it showed.** Under `run A -- run B -- command`, a server's pause killed the job, though nobody was revoked.

**Cause.** The fix of [stopped-run-overlaps](stopped-run-overlaps.md) brought it in. The outer keeper froze the inner one, which continued
itself, and took its frozen front for a stopped one.

**Fix.** A keeper that freezes its tree says so in its thread's name. One that finds its front stopped, and such a thread among its
ancestors, disarms its timer and stops again. If that comes just after the thaw, its front continues it. Giving nested keepers no timer was
simpler, but brought the overlap back for them.

**Test.** `test_server_pause_kills_nested_run`.

**Cost.** The inner peer may beat once more before it falls silent.
