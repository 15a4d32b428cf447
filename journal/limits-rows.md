# Limits of rows, Python and datasets

Each of these stood in the manual, or was a lead from reading the code, with no test that showed a bug.

| Limit or lead | Outcome |
|---|---|
| A ctypes structure with `_pack_` is stored with its pointers | Shown, and [fixed](bugs/packed-structure-stores-pointers.md) |
| A damaged record hides a row from a backup too, or behind an old `inherited` flag | [Fixed before](bugs/damaged-record-hides-row-from-readers.md). By reading, backups pass the pool as readers do, and the flag counts only while a life is unswept |
| A submission in doubt ends `unknown` when its column is removed | It stands, and the manual lists it. The removal erases the only evidence, as it must, and the row is gone either way |
| `try_lock` finds a served column busy | [Fixed](bugs/idle-column-refuses-tries.md) |
| Receipts that nobody takes use memory without limit | It stands. Each row is promised one receipt, so a bound must make `submit` wait or fail. A program that submits all its rows and then takes the receipts would then hang. The memory is the caller's own, and goes with its `Receipts` |
| A submitter watches before it queues | It stands, as [convoys.md](convoys.md#an-append-in-the-queue) measures. One way to [watch for ever](bugs/timed-out-appends-starve-submission.md) was found and fixed |
| `std::scoped_lock` has no bound on passes | No design could give it one. It lets go of all that it has whenever a `try_lock` fails, and never says which locks belong together. `lock_all` has the bound |
| In Python a signal sends the main thread's wait to the back | It stands. A handler may run for any time, or lock that very domain. A waiter that kept its place would be granted the lock meanwhile, and hold up every peer, so either the domain waits or the turn is lost. A timer is put off twice as long each time, so it cannot starve the waiter |
| A damaged opening or farewell holds the sweep back | It stands. By reading, a damaged opening is taken as open and a damaged farewell as not given, which holds the mark back only while that holder may still be serving. Any other guess could let a revoked life's row land. The domains are reclaimed all the same |
| Damage to a dataset's log or heads stops its reads until a restore | It stands. A frame's first row is numbered by counting the frames before it, and the heads say what has been dropped. A reader that passed over either would give a wrong number or a dropped row |

## Two narrowed promises

Neither was restored.

*A peer's rows keep the order of their calls.* An append under a guard passes another thread's `submit_all`. If that row needs the guard's domain, the append must pass it or wait for ever. It could keep its place behind a row that needs no guard of its own peer, but the cycle can
[run through two peers](flush-and-order.md#waits-for-oneself), and neither sees it. So it could only wait a while and then pass, which promises no more.

*A thread hears of each lost row once.* Each does, but a new thread also hears of losses whose senders have not. Every rule that spares it [let some flush succeed past a lost row](flush-and-order.md#the-rule).

## A stopped `aio.append`

It takes its row back, as a blocking append does. Leaving the row in the queue would need an error that says "may still land" with no token to settle, which [was a bug](bugs/stopped-async-append-still-lands.md).
