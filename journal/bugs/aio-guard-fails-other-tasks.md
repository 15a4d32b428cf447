# aio-guard-fails-other-tasks

State: fixed. [The process is now the owner](../fences.md) of its guards, so this is the stated rule on every loop, and `independent` is the way out. What follows is the record from before that.

Found by a model whose part was not recorded.

**How it showed.** While one task was inside `aio.lock`, a revocation refused the rows of every other task of that loop, until the block ended.

**Cause.** Guards were counted by thread.

**Fix.** They are counted by task. See [asyncio-callers.md](../asyncio-callers.md).

**What is left.** On a loop whose tasks the library has not seen being made, as under uvloop, a worker cannot be told from [a leader's handler](deposed-leaders-handlers-append.md), and is refused. [fences.md](../fences.md#the-oldest-handlers) has the proof.

**Test.** `test_aio_guard_fails_other_tasks` in `tests/bugs/test_asyncio.py`. `test_aio_guard_fails_other_tasks_of_an_unknown_kind_of_loop` is the expected failure.

**Cost.** See that page.
