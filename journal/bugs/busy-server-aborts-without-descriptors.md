# busy-server-aborts-without-descriptors

State: fixed.

**Found by** the model that fixed the servers' bugs, when a test hung on a crowded machine.

**How it showed.** A server that could open no file for 300 ms aborted, in 14 of 436 runs with 20 copies on four cores.

**Cause.** A server that falls behind spreads its connections over more threads. Asio opens descriptors for a thread's first socket, and throws if it cannot. Nothing caught that.

**Fix.** A connection stays where it is unless the other thread can take sockets.

**Wrong guesses.** Asio's allocator was suspected first, since the same test also takes memory away. A signal handler that was to save a backtrace could not open its file, which showed that descriptors were the trigger.

**Test.** `PassingShortage.OfMemoryThreadsOrDescriptorsOnlyHoldsAServerUp`, which shows it only on crowded cores.

**Cost.** The server may keep fewer threads until its load next changes.
