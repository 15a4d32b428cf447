# Threads that outlive a lost guard

## The problem

[The fence](fences.md) ended when a lost guard was dropped, which is just what the manual asks a deposed leader to do. A step that it had handed to a thread then
[appended behind the next leader's row](bugs/thread-appends-after-its-leader-is-deposed.md). Such a row should be refused by default, while a worker that loses a guard and goes on to its next lock needs no change.

## The options

They were weighed by reading, against those two programs and one with an unrelated thread that appends all day. Only the last was built.

| Option | Verdict |
|---|---|
| Refuse the whole process until it wins that domain again, or makes a new call | The worker may never lock that domain again, so it would need the call |
| Refuse the whole process until anybody's next lock | The step frees itself by locking its column, and the leader cannot even record its loss |
| Refuse the threads that were started while the guard was open | A pool's threads are often older. Linux gives a thread's start only in ticks of 10 ms, and not its parent |
| Wrap Python's `Thread.start` and `Executor.submit` | It does nothing for C and C++, and such patches were removed once already |
| **Refuse the threads that existed at the drop, unless they had shown work of their own** | Chosen |

A thread shows that by asking for a lock, or by opening a table or making a change while the process has no guard open. One that is being refused cannot show it any more. All are freed when the thread that
locked the guard gets another lock, since it may hand them new work, or when the process wins the domain again.

A thread that has never called the library is known only to the kernel, so the drop lists `/proc/self/task`. Each number is kept with its thread's start, since numbers are used again. If no
[whole list](bugs/ending-thread-hides-leaders-helper.md) can be had, it goes by the ticks, and with no `/proc` later threads are refused too. Of many guards that one revocation took, only the first and the last to be dropped make a list.

An event loop's tasks share their thread's standing, and have their blocks besides. A `to_thread` call carries its task's context, so it is judged as that task is, whichever thread runs it.

## What no rule can do

Take a thread that appends with no guard open, and again after another thread has lost and dropped a guard. In one program it ingests unrelated rows, and must go on. In another it is a pool's thread, whose second job
came from the leader. Both make the same calls on the same threads, so any rule treats them alike. The same holds for a thread that has taken locks: it may be a second worker, or the leader's helper.

Take a worker that loses a guard, gets its next lock, and then sees its pool's thread append. The job may have been handed over under either guard, and the calls are again the same.

If one revocation takes the guards of a leader and of a worker, that thread may belong to either. So the worker's next lock frees it, and so does any other thread's once the losers have ended.

In these cases the row goes ahead, since refusing it would stop ordinary programs for good. Only the program knows, and `under` is how it says so.

## The price

An unrelated thread that has only ever worked beside a guard, or has been idle so far, cannot be told from a helper either. There the rule refuses, until the leader's next lock. The error names
`independent()`, which the manual already asked of such work.
