# second-exception-leaves-clean

State: fixed. A guard that is destroyed with any exception in flight is now dirty, and `MutexTest.SecondExceptionLeavesAnUnusedGuardDirty` checks that. What follows is the record from before that.

Found by a model that tested guards, ties and deadlines.

**How it showed.** A section let its `Mutex` go for a slow call, with a helper whose destructor locks it again. The call threw, and the section caught that and went on. A second exception came between two writes, and the next owner was told clean.

**Cause.** A guard that a destructor locks during an exception must not count that exception, so it compares `std::uncaught_exceptions()` at its lock and at its end. Both were 1.

**Fix.** Each use of such a guard looks at the count. Once it is lower than at the lock, the first exception is over, and any later one makes the domain dirty. So no write through the guard can be cut short unnoticed.

**Test.** `MutexTest.SecondExceptionLeavesClean`. `MutexTest.SecondExceptionLeavesAnUnusedGuardClean` is the expected failure for what is left.

**Cost.** None for a guard that was locked outside an exception.

**What is left.** A guard that protects something outside the region, and is not used between the two exceptions, still ends clean. These were weighed:

| Way | Why not |
|---|---|
| Tell the two exceptions apart | The runtime keeps only a count of those in flight. `std::current_exception()` knows only one that has been caught |
| Compare the stacks of the lock and the unlock | An inlined helper and an inlined `lock_guard` in a destructor give the same frames |
| Call it dirty whenever any exception is in flight | Every destructor that locks a domain while an exception passes would leave it dirty, which the manual rules out |
| Compare the exception that is being handled at the lock and at the unlock | It sees only a guard that ends inside the first one's handler. That would pass the test, which rethrows, and miss the report, which had left its handler |
| Define `__cxa_begin_catch` or `__cxa_throw`, and count | Every exception of the whole program would pass through this library, and only if it came first in the link |

**Why the library cannot tell.** These two must end differently, the first dirty and the second clean:

```cpp
void cut()   { Unlocks later; try { Locks now; fail(); } catch (int) {} fail(); }
void whole() { LocksAndUnlocks now; fail(); }
```

Each helper acts in its destructor. Between the two calls the runtime's state goes from one exception in flight to none and back, and that state is only a count and a list of the handlers that are running. Built with `g++ -O2`, both functions showed
the same at the lock and at the unlock: one in flight, no handler, and the same caller's frame. Only the return addresses differ, and they differ between any two calls. So a library that is called at just those two moments is wrong for one of them.
Any call through the guard in between is a third look, and is enough.
