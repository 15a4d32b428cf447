# asyncio's fences: one rule, and a model to judge it

Three models that tested [the fences](asyncio-callers.md) each broke them, each time after one more special case. So the rule was written down first:

> A row is refused if a block that it may have been sent for is lost. A task works for the blocks that it is in or was started in. What no task has started may work for any block that is open on its loop.

`tests/bugs/test_fence_model.py` has that rule as a few lines over sets, and plays 300 random steps against the real module: tasks and handlers start, blocks of one or two domains nest and end, the peer is revoked, and rows
queue behind another peer's lock. Each row must land if the rule says so, and be refused otherwise. The code before this change failed all 8 of the test's seeds. The code after it passed 108. The model has no blocking locks, threads or cut commits, which have tests of their own.

## A handler's row

A row under a fence is tied to the peer's life. For a handler that was too much, since any short block on the loop tied it for good.

Each guard of a block now begins a numbered `Section`, and only an unlock that succeeds strikes it off. A row that nothing else fences notes the next number. When its life has ended, it goes on if no lower number is left. That answer never changes from yes to no,
so the submitter may ask at any time.

| Option | Why not |
|---|---|
| Free the row when the loop has no block open | A busy server always has one |
| Give each row the list of open blocks | Memory for each row and block |
| Take a failed unlock off the list too, and note which rows it doomed | A list that grows, or a range that ties freed rows again. As it is, one unlock in doubt ties the handlers' rows that are sent under later blocks of that life, as all were before |
| Free the rows of the block's own tasks too | The C++ rule is that a holder's row ends with its life, and nobody had asked |

## The oldest handlers

A task factory that comes with the first `aio.lock` has not seen the older tasks being made. Take two programs. In one the main task starts a worker. In the other it starts a server, whose callback starts a handler with the same coroutine. By the
first `aio.lock` each has one more task, with a copy of the main task's context, and asyncio keeps no record of its maker. The worker's rows [should land](bugs/aio-guard-fails-other-tasks.md), and the handler's [must not](bugs/deposed-leaders-handlers-append.md).
No rule that begins to look then can do both.

So the library looks earlier, and where it cannot, safety wins. Importing `fablock.aio` wraps `BaseEventLoop.create_task`. A task is an outsider only if the library saw it and all its forebears being made. Any other counts as a handler, as every task did in the first release.
At first that was decided for a whole loop, which missed [a task that `asyncio.Task()` makes directly](bugs/aiohttp-on-uvloop-escapes-leaders-fence.md).

| Option | Why not |
|---|---|
| Install the factory at the first call of any kind on the loop | The tables may be opened before the loop runs |
| Find the handlers through the loop's transports | Each framework keeps them in its own way, and their children not at all |
| An event loop policy | Programs set their own, and Python 3.14 deprecates them |

Changing a class of the standard library is rude. It does survive a program's own `set_task_factory()`, which used to unhook the library in the middle of a term.

A server may also accept in a task, so that its handlers descend from an outsider. `socket.accept` is wrapped too, and marks the task that calls it. That is as far as marking can go. A task that takes
requests from a queue, and starts a task for each, is the same program as a worker that starts a helper, and one must be refused where the other must not. Such a server needs `under=guard`.

## Winning again

A task of a lost block is freed when it holds all that block's domains at once, in one life. Each win is noted in its context, with a count that falls when that guard goes.
Freeing it once it has won each at some time would be simpler, but a worker that had only tried whether the office was vacant would then escape by taking a counter.

## Waiting for the first of several

`as_completed` and `wait(FIRST_COMPLETED)` deadlock only if every task that is left waits for the holder. Each wait that finds so for itself notes that for as long as it lasts, and the one that completes the set is refused. At first the notes [outlived their waits](bugs/race-refuses-for-a-waiter-that-left.md).
Treating them as `gather` would refuse a holder that takes the first result and unlocks. A race that has a timeout, or is inside another, is left alone as before. The last task of an `as_completed` is in no race.
