# filter-kills-peer-on-busy-core

State: fixed.

Found by a failing run of the project's own tests.

**How it showed.** `FilteredPeer.TakesOverFromANeighbourThatIsKilled` failed now and then. Its child had died of SIGSYS. A service under
systemd's `SystemCallFilter=~@resources` dies in the same way once its core is crowded.

**Cause.** On a crowded core the heartbeat waits as `SCHED_BATCH`, and `wait_politely` called `sched_setscheduler` without asking
whether there is a filter. The two other places that change scheduling did ask, each in its own words. The test met it only when the
machine happened to be busy.

**Fix.** One function, `calls_are_filtered()`, serves all three. The heartbeat asks before it lowers its policy and again before it
restores it, because a program may open its table and install a filter for all threads afterwards.

**Test.** `FilteredPeer.FilterKillsPeerOnBusyCore` calls the wait itself, so it needs no crowd.

**Cost.** Under any filter, which includes most containers, a beat may pre-empt a holder on a crowded core. That was not measured.
A filter that arrives between the question and the call still kills; the window is two system calls wide.

**The other test that failed now and then.** `examples.dictionary` accepts an error only if it has the word "revoked". Every
`Errc::revoked` that a caller is likely to meet had it but the one from `Member::require_alive`, which said "has ended". The message was
changed, and the test was not.
