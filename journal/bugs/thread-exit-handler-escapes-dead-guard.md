# thread-exit-handler-escapes-dead-guard

State: fixed.

Found by a model that tried to break the fixes of guards and fences.

**How it showed.** The destructor of a C thread's own `pthread` key appended under a dead guard, and the row landed, if that key was younger than the table.

**Cause.** The fix of [exit-handler-escapes-dead-guard](exit-handler-escapes-dead-guard.md) freed a thread's state from a key too, and keys go in the order of their making.

**Fix.** The library's key sets itself again, and so goes in a second round. A program's key that does the same can still come later.

**Test.** `test_exit_handler_escapes_dead_guard[thread]`.

**Cost.** None.
