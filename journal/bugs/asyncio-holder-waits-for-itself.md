# asyncio-holder-waits-for-itself

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** An asyncio holder appends to its own column after entering through an `AsyncExitStack`, or awaits an older task that does. It hangs instead of being refused, and keeps the lock.

**Cause.** Two earlier fixes of false refusals had each given up too much. [One](holders-bounded-wait-kills-background-writer.md) stopped refusing any task that was older than the block. The other took every block on an exit stack for one that any running task might end.

**Fix.** An older task is refused if the holder awaits it directly or through `gather`. Any way in which the holder could stop waiting would cancel that task, so its wait could never have succeeded. A stack's block stays with its task if that task is inside an `async with` of the stack, and `pop_all()` has not emptied it.

**What was hard.** `AsyncExitStack.__aenter__` leaves no mark on the stack. The only trace of the statement is the bound `__aexit__` in the coroutine's frame. `gc.get_referrers` would find it, but searches the whole heap at each lock. `gc.get_referents` is cheap, but need not show the values of a running frame, so a callback looks while the task waits for its lock.

**Tests.** `test_asyncio_holder_waits_for_itself`. `test_a_stack_that_an_older_task_will_end_has_nobody_refused` has the two programs that must not be refused.

**Cost.** A holder that awaited an older task under `asyncio.timeout` got `TimeoutError`, and now gets `InvalidArgument` sooner. Two rare programs get a false refusal: one in which another task closes a stack while its `async with` is still running, and one whose `gather` would have ended by another member's exception.

**What cannot be found.** A holder may await an older task through `shield`, `wait` or `as_completed`, or put its block on a stack with no `async with`. In a sound program another task then cancels the holder or closes the stack, and the wait succeeds. Until that moment it looks just like the program that hangs. Those waits are left alone, and the manual says so.

**The attempt to break it.** It found [a false refusal](older-task-refused-for-lock-that-others-close.md). It also saw that a stack inside an `asynccontextmanager` still hung, since the task's own frames do not have that statement.

**Stacks inside generators.** The search now goes on into a generator's frame, but only if the task's own `async with` has that generator's manager, directly or on a stack. Otherwise another task may end the generator, and the statement inside it proves nothing. A `pop_all()` on any stack along the way ends the refusals. The first test has the ways `hidden stack` and `hidden stack on a stack`, and the second has `bare_manager` and `popped_manager`.
