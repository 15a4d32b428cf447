# second-exception-leaves-clean

State: partly fixed.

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
