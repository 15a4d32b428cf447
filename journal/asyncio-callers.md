# asyncio: whose call it is, and how a loop hears

Seven bugs had two causes. The library's rules speak of threads, and a loop has one thread for all its tasks, while its waits ran on the library's own tasks, which were
nobody's. And each wait made its own way of being woken, after the work had been handed over.

## Whose call it is

Guards fence a *caller*, and a caller hears of each lost row once. The difficulty is that asyncio starts tasks freely: before Python 3.12, `wait_for` runs its
coroutine in a new one, and the manual tells users to bound every call with it.

| Option | Why not |
|---|---|
| Pass the thread's guards to the errand | It stops the deposed leader, but one task's guard still refuses every other task's rows |
| A caller for each task, and nothing more | `wait_for(helper())` inside a leader's block would no longer be fenced, which is worse than before |
| Tasks inherit their parent's caller | A main task that starts its workers and then leads would fence them all. And one task's flush would use up another's news |
| **A caller for each task, which lists the blocks that it was started in** | Chosen |

Each `async with` block has a caller of its own, which keeps its guards. A context variable lists the blocks, so tasks and `to_thread` calls that start inside one
inherit it, and those that started earlier do not. The functions of `aio` are no longer `async def`: they note their caller when they are called, and give a coroutine.
Otherwise `wait_for(aio.flush(table))` would flush as a stranger, and could miss a loss that a neighbour had been told of.

A guard from a blocking call stays with the thread. Nothing marks where its section ends unless it is used in a `with`, and fencing too many tasks is the safe mistake.
The same goes for a block whose task has ended inside it, as `wait_for(helper())` does if the helper enters `aio.lock` on its parent's `AsyncExitStack`.

A task is recognised by its context object, and not by `asyncio.current_task()`. That is Python code before 3.12, and a KeyboardInterrupt inside it could come between
the start of an unlock and the unlock.

One wrong step: the task was added as a user of its guard while it was still the guard's keeper, which adds nothing, and the guard then moved to the block. Tasks
started inside the block were fenced, and the leader itself was not. The test has all three kinds for that reason.

## Tasks that the context does not place

A context says where a task descends from. That left four bugs: a server's handlers descend from where it was started, a task can outlive its block, `gather` hides who waits, and a block can change hands.

**Handlers.** A loop's task factory sees each task being made, and who makes it. One that a callback makes is a *stray*: no task started it, so nothing says whose work it does, and every block of the loop fences it.
So is a callback that calls the library itself, as a protocol's does. The factory is wrapped at the loop's first `aio.lock`, before the wait, and stays.

| Option | Why not |
|---|---|
| Fence every task that is made while a block is open | It needs `all_tasks()` at each grant, and an outsider's `wait_for(helper())` would be refused |
| Fence strays only by the blocks that were open at their birth | A connection that is made between two terms escapes the second |
| Let a stray's own block fence no other stray | Right for a server that locks in each request. But a leader that `run_coroutine_threadsafe` started is a stray too, and its handlers' rows would land |
| **Every block fences every stray** | Chosen, and the only one built. A revocation refuses a server's rows while any of its requests is in a block, as the release did |

A handler that was running before the factory came cannot be told from the worker of [aio-guard-fails-other-tasks](bugs/aio-guard-fails-other-tasks.md): both are older tasks that hold nothing, and asyncio keeps no record of who made them.

**Outliving.** A block's fence has a count of its own, which only a successful unlock lifts. The objection had been that the task which called `aio.lock` keeps the block in its context, so that its later children would be refused for ever.
The block now remembers the contexts that it was put into, and takes itself out of them as it ends. The copies keep it. A count can so outlast its peer, and names it by a weak pointer, since a new table is likely to get the same address.

**Waiting.** A wait now asks for every task that is awaiting it, too. Python 3.14 has a call for that. Before it, the done callbacks show the way: a task's own carries its context, and those of `gather`, `shield`, `wait`, `wait_for` and
`TaskGroup` hold the future that they will end. This reads private names, but where they are missing it only fails to refuse. The release's holder that starts an append, unlocks and then awaits it is not waiting when the append starts.

**Handing on.** A block that an `AsyncExitStack` entered does not refuse while a task that its own has started is running, which may be the one that will end it. Tasks that share a context are told apart by who entered the block.

### What a tester then broke

| Find | Change |
|---|---|
| A leader's callback started the next campaign, which could never append. A connection that had called `resume_reading()` inside a block was refused for good | A callback's context is only from where it was last set up, so a stray inherits only the blocks that are open as it starts. At first it inherited none, which [freed a leader's own handlers](bugs/leaders-own-server-appends-after-deposal.md). The price is that a `call_later` of a deposed leader is fenced only until the block ends |
| The same, with a task that the block itself had started | A task that wins the lost domain afresh sheds that fence. Any other lock does not free it, or a worker would escape by taking a counter's. A caller's list of fences is fixed, so the task goes on as a new caller |
| One `wait_for` inside an exit stack's block ended its refusals | It asks at the refusal whether such a task is still running |
| A holder's `wait(timeout=…)` on an older writer made that writer fail | Only tasks that were started in a block are refused for their awaiters |
| A holder that began to await later still hung | A wait asks again four times a second, while its thread has pins |

[fences.md](fences.md) goes on from here, with the oldest handlers, their rows, and `as_completed`.

## Taking a place

`aio.submit` takes its row's place at once, and polls until the queue has room for it. The row may be committed meanwhile, and then a cancellation cannot take it back.
The manual promises that a cancelled submit took nothing, so in that case it returns its submission, and the cancellation is delivered again at the task's next wait.

| Option | Why not |
|---|---|
| Let the waiting submits take turns in Python, with no place | Cancelling is exact, but a blocking submit or a flush would pass them |
| Hold the row back until its task has woken | A blocking append on the loop's thread would wait behind it for ever |
| Wait for room in an errand | A stack for each waiting row |

## Hearing

A loop has one listener for its errands, and one for each table's receipts. A listener is made before any work is handed over, and lasts until all that it asked for
has come, whether or not anybody still waits. A flush's errand only waits: the losses are fetched on the loop afterwards, so a cancellation cannot drop them.

## Costs

The fastest of 20 or 30 batches, on a crowded 32-core VM, with one peer and the `free` profile. Two runs of each build.

| Call, in microseconds | Before | After |
|---|---|---|
| A blocking append | 3.5-3.7 | 3.9-4.0 |
| Lock and unlock | 3.0-3.2 | 3.3-3.4 |
| `aio.append` of a row that is committed at once | 7.4-7.7 | 11.2-11.6 |

The blocking figures include the library's own counting by caller. `aio.append` took 28 at first, since it now made a listener even for a row that needed none, and
closed it again. An idle listener now stays until the loop's next turn. An append that comes alone still pays that much.
