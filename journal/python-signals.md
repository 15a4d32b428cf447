# Python's signals, and its lock

## The problem

A waiting call took the interpreter's lock every 50 ms and ran the signal handlers there, inside the library, so as to
keep its place in the queue. Three faults had that one cause. A handler that appended to the same column waited for
its own thread. A thread that kept the interpreter's lock for 6 s stopped a waiter that had been granted the column,
and every process behind it. And at exit a daemon thread was parked there for good, with its claim.

## Options

Only the last was built.

| | Why not |
|---|---|
| Run handlers in place, but only in the main thread, and refuse calls from them | The main thread still needs the interpreter's lock, and logging a row on SIGTERM is a fair thing to do |
| Wait in slices of 50 ms | Each slice starts at the back of the queue, so a waiter behind long holds starves |
| Hand the wait to a helper thread | The library ties a row to the guards of the calling thread, and the helper has none |
| Wrap Python's C signal handlers | Invasive, and blind to `interrupt_main()` |
| Hear of signals through `signal.set_wakeup_fd`, withdraw, run the handlers, and start again | Chosen. It is what Python does with an interrupted system call |

A waiter now loses its place, but only when a signal really comes. A timer could still starve it, so every signal but
SIGINT is put off for a time that doubles with each new start. That time was at first shared by all signals, and is now
each one's own ([timer-delays-termination-handler](bugs/timer-delays-termination-handler.md)).

Setting the descriptor costs system calls, and releases the interpreter's lock twice more. So on memory a small call
is first tried with the lock kept and no time to wait. That also ended the convoy in which sixteen threads appended at
a quarter of the rate of one. They now reach four fifths of it ([interface-costs.md](../docs/interface-costs.md)); on a
crowded machine a loop of plain Python lost as much in most runs. An unlock after a
wait still releases the lock, since it may sleep to let a queue dissolve.

## asyncio

A receipt is awaited through the descriptor of a queue of receipts. A lock is taken by a task on the library's own
loop, so a hundred waiting coroutines share one thread and keep their places in the queue. Polling `try_lock` would have
been shorter, but has no bound on bypasses.
