# real-time-thread-stalls-revoker

State: partly fixed.

Found by a model that tried the limits which the manual admits.

**How it showed.** A real-time thread took a holder's processor in the middle of a write. The takeover waited for it, and the healthy peers that were waiting lost their own locks.

**Cause.** The revoker moved its own thread to that processor, and that was the thread which beats.

**Fix.** A heartbeat's [visit](../presence.md#switched-out) has a thread of its own, which takes the highest real-time priority if it may. A heartbeat waits 2 ms for it, and finds its outcome at a later try. Other revokers can wait, and go themselves.
In the finder's scene, as root and with a lease of 0.2 s, the slowest of 12 takeovers took 0.26 s, and no healthy peer was revoked.

**Test.** `Visitor.RealTimeThreadStallsRevoker` and `Visitor.OutranksRealTimeThreadsWhereItMay`.

**Cost.** Starting a thread for each such visit. Closing a table waits for a visit that is under way.

**Still open.** Without that right the takeover waits until the kernel lets an ordinary thread in, though nobody else suffers. `test_real_time_thread_delays_unprivileged_takeover` shows it.

We looked again for a proof that needs no visit, and built none. A thread that was pushed off reads as running, and its counts of switches change no more. That its processor time stands still is an argument from a clock, which a hypervisor
can break. That another thread gains time on that processor would do, but only if that one is pinned there, and it takes a scan of every thread on the machine.
