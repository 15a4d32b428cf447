# Fences: the process is the owner

## The problem

A revoked peer rejoins by itself, so a deposed leader's process can go on writing. Version 0.3 fenced the threads and tasks that it took to be working for a guard. The README listed three ways round that,
and a review of the release showed that the hole was wider. With default settings, a thread started inside a deposed leader's `with` block, and `run_in_executor` inside `aio.lock`, each appended behind the new leader's row.

No better guess could close it. A leader's helper and a bystander make the same calls, so any rule that tells them apart is wrong for one of two identical programs. The guessing had by then grown to patches of
`BaseEventLoop.create_task` and `socket.accept`, a task factory, and a count of guards for each caller.

## The rule

> A change that a process starts while it has a guard open on a region is bound to that guard's life, unless the change says that it is independent.

`src/table/fence.hpp` states it as three invariants, and a change carries one `Fence` value. The cost is that a bystander is refused while a dead guard is open. That is an error with a name and a way out, where the other mistake is a silent wrong row.

| Question | Choice | Why |
|---|---|---|
| Are plain writes and growths through a new guard fenced? | Yes. In 0.3 only rows, truncations and removals were | A helper that locks "state" and writes is the same bug |
| Are `read_all` and `bounds_all` fenced? | No. In 0.3 they were, since they share a function with `truncate_all` | That would now stop every reader in the process, and a read harms nobody |
| Does an independent table ignore its own guards? | No | Its use is one table for each leader |
| Do its guards bind other tables? | Yes | Only the work can say that it is independent. The other reading would let a helper through in silence |
| A row for an independent column and a plain one | Bound | The safe side |
| Which `lock()` is told of a dead guard? | The next one of the thread or task that locked it | Telling every thread was tried first. Two older tests failed, in which a new thread rightly locks in the next life. A thread that was only handed the guard is no longer told there, but all of its changes are refused |
| Which append may pass another thread's `submit_all`? | One that is bound to its peer's guard, or whose thread has locked something | That row may be waiting for the guard. Independent rows keep the strict order |

A copy of a region keeps its table id, so a process that opens both counts their guards together. That can only refuse too much, and `independent` is the way out.

## A second table

A row through table B is written in B's life, which the revocation of table A does not end. [The first attempt](bugs/second-table-passes-dead-guard.md) asked about A before the call, so a pause after the question let the row land late.

Now B asks A's fabric while it holds the column's lock, after it has taken the rows that it will commit. If A still has access then, no successor has the leader's domain yet, and each of a successor's rows needs the lock that B holds.
So the old row may land after the revocation, but never behind the successor's. A hold that serves offers does not take such rows, since it commits other peers' rows under the same lock, long after any question.
`SecondTable.NoRowLandsBehindTheSuccessors` pauses five kinds of write at every step, and finds only the orders "new" and "old, new".

The refusal has the code `revoked`, and B's own life is sound. So it must never reach `Peer::report()`, which would end that life and every lock with it.

### Borrowing a life

That check still let a row land after a successor's first read, [if the process was paused just after it](bugs/second-tables-row-lands-after-takeover.md). These options were weighed by reading, and only the last was built.

| Option | Verdict |
|---|---|
| Hand the job to A's queue | B's order, flushes, receipts and sources would all have to follow it |
| Have A's reclaim wait for B, or revoke B too | It covers every change. But it needs a new line in the region, which older peers would ignore, and either the reclaim takes B's lease or B's independent work loses its locks |
| Give A the longer lease | Safety would rest on a clock, and an operator's revocation ignores it |
| Hold the lock as B, and write through A's fabric | B's revocation would then not stop the write |
| **Take the lock in A's life, from B's queue** | Chosen. Nothing stored changes. It cannot help a change that is bound to two lives |

A copy of a region has the same id, and a borrowed life would write to the wrong one. So a life is lent only to a peer with the same file, or the same servers' terms. A life that is still lent when its table
closes leaves as if it had died, so that the borrowed lock is reclaimed.

## An unlock that fails

A successful unlock frees the rows that are on their way, and a failed one dooms them. Over a network the release leaves before anybody knows which it will be, and
[a row landed behind the next leader's](bugs/row-outlives-failed-unlock.md). Again only the last option was built.

| Option | Verdict |
|---|---|
| End the life when an unlock fails | The release may land before the revocation does |
| Wait for the rows only if their stripe is late, or after a probe has failed | The stall can begin just afterwards |
| Count a guard as unlocked once its release has been sent | That only narrows the promise |
| Wait for every bound row | A queued row may need the guard's own domain |
| **Wait for those on their way, and hold back the rest until the outcome** | Chosen. Whoever commits rows registers that first, and then looks for an unlock. The unlock does the same in the other order, so one sees the other |

## Counting guards

A queued row is freed once every guard that was open at its call has been unlocked. Otherwise one short lock anywhere in the process would take exactly-once delivery from every row that overlapped it.

| Option | Why not |
|---|---|
| One set of open guards under one mutex | Every lock and unlock in the process would meet there |
| Each row keeps the list of open guards | Memory and time for each row and guard, and a process may hold 200,000 |
| A list for each thread | A guard moves between threads, and may outlive its thread |
| **A life numbers its guards, and lists them in 32 shards by domain** | Chosen. A row notes only the next number. A lock takes one shard's mutex, and reuses a node, so it allocates nothing |

A guard that ends without a successful unlock goes on a list of lost ones, with the range of numbers during which it was open. That list is only read once a life has ended. With no guard open, a submit costs one load of a counter that nobody is writing,
where 0.3 took a mutex of the caller's.

## Tasks that outlive their block

Once a dead guard is dropped the process is free, but an asyncio task that was started under it may still be running. 0.3 refused such a task, so one context variable keeps that. It lists the blocks that a task was started in, and the task stays bound to their lost guards
unless the process holds those domains again. A plain thread has no context, and has [a rule of its own](strays.md).

One old fix went with the patch of `create_task`. [A connection whose reading was resumed inside a lost block](bugs/connection-fenced-for-good-by-flow-control.md) copies that block's context, and its later requests are refused again unless they are independent.
Without the patch, a task that such a callback starts looks exactly like one that the lost leader's worker starts.

## Order across stripes

A thread that times out on a silent stripe keeps its later accesses behind that write while any guard of the life is held, and those guards' releases wait for it. The first version counted a guard until its unlock had returned, and
`Bystanders.OutlastATransaction` showed the thread stuck behind its own released guards. So a guard is *held* until its release begins, and *open* until that has an outcome.

## The dirty notice

A guard that a destructor locked during one exception could not tell it from a second. [The record of that bug](bugs/second-exception-leaves-clean.md) shows that no library can. The promise allows a false alarm and no missed one, so any exception in flight now makes a destroyed guard dirty,
and an explicit `unlock()` is the way to be clean. The library's own locks must then never be dropped by one of its own exceptions: a cancelled row for several columns did that, and now releases them first.

## The design that this replaced: fences for each task

This is the record as it was written then. Its code is in commit 354f4fdc.

Three models that tested [the fences](asyncio-callers.md) each broke them, each time after one more special case. So the rule was written down first:

> A row is refused if a block that it may have been sent for is lost. A task works for the blocks that it is in or was started in. What no task has started may work for any block that is open on its loop.

`tests/bugs/test_fence_model.py` has that rule as a few lines over sets, and plays 300 random steps against the real module: tasks and handlers start, blocks of one or two domains nest and end, the peer is revoked, and rows
queue behind another peer's lock. Each row must land if the rule says so, and be refused otherwise. The code before this change failed all 8 of the test's seeds. The code after it passed 108. The model has no blocking locks, threads or cut commits, which have tests of their own.

### A handler's row

A row under a fence is tied to the peer's life. For a handler that was too much, since any short block on the loop tied it for good.

Each guard of a block now begins a numbered `Section`, and only an unlock that succeeds strikes it off. A row that nothing else fences notes the next number. When its life has ended, it goes on if no lower number is left. That answer never changes from yes to no,
so the submitter may ask at any time.

| Option | Why not |
|---|---|
| Free the row when the loop has no block open | A busy server always has one |
| Give each row the list of open blocks | Memory for each row and block |
| Take a failed unlock off the list too, and note which rows it doomed | A list that grows, or a range that ties freed rows again. As it is, one unlock in doubt ties the handlers' rows that are sent under later blocks of that life, as all were before |
| Free the rows of the block's own tasks too | The C++ rule is that a holder's row ends with its life, and nobody had asked |

### The oldest handlers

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

### Winning again

A task of a lost block is freed when it holds all that block's domains at once, in one life. Each win is noted in its context, with a count that falls when that guard goes.
Freeing it once it has won each at some time would be simpler, but a worker that had only tried whether the office was vacant would then escape by taking a counter.

### Waiting for the first of several

`as_completed` and `wait(FIRST_COMPLETED)` deadlock only if every task that is left waits for the holder. Each wait that finds so for itself notes that for as long as it lasts, and the one that completes the set is refused. At first the notes [outlived their waits](bugs/race-refuses-for-a-waiter-that-left.md).
Treating them as `gather` would refuse a holder that takes the first result and unlocks. A race that has a timeout, or is inside another, is left alone as before. The last task of an `as_completed` is in no race.
