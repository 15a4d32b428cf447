# accept-loops-handlers-escape-fence

State: fixed. [The process is now the owner](../fences.md) of its guards, so no task or thread escapes. What follows is the record from before that.

Found by a model that tested the interfaces. The release refuses the row.

**How it showed.** A server accepted in a task that was older than the leader's block, as AnyIO's listeners do. After a revocation its handler's row landed behind the next leader's.

**Cause.** Only [a task that no task starts](deposed-leaders-handlers-append.md) counted as a handler.

**Fix.** So does one that descends from a task which has called `socket.accept`. Wrapping the loop's `sock_accept` would miss a listener that waits by `add_reader` and accepts by itself.

**What is left.** An older task that gets its requests in another way. [fences.md](../fences.md#the-oldest-handlers) says why it cannot be told from [a worker](aio-guard-fails-other-tasks.md). The manual says to give its calls `under=guard`.

**Test.** `test_accept_loops_handlers_escape_fence`. Its `datagram` form is the expected failure. AnyIO itself was not run.

**Cost.** One more function of the standard library is wrapped. All that such a task starts later is refused while a lost block is open.
