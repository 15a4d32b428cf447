# Limits of calls through word servers

Each was a limit that the manual or the journal admitted, or a lead with no test.

| Limit or lead | Outcome | Shown by |
|---|---|---|
| A failing call that meets a silent server while it gives its locks back ends the life | Gone already: such a release is owed | `SilentCall.FailingCallOutwaitsDeadline` checks the life at every moment |
| A commit, creation or deletion that has begun outruns its deadline | Bounded already, by 2 s of silence ([deadlines.md](deadlines.md)). Any less would turn each failover into `unknown` | `DeadlinesIgnoredByBegunCalls` |
| Any call gives a silent server 100 to 250 ms more | It stays. A try has no time at all, so with no such grace it could never take a lock | |
| A stalled disk got a second more | [Fixed](bugs/stalled-disk-outlasts-deadline.md) | |
| The grace is for each answer | It stays: [two-stalls-double-the-grace](bugs/two-stalls-double-the-grace.md) | |
| A guard's appends, reads of rows and truncations wait out a silent server, unlike its five plain calls | True, as in the release, and kept. They take no deadline, and a `Stop` ends them. An append that gave up would have to unlock, so a server's restart would cost programs a lock that they keep today | |
| A stop or a signal in a commit ends the life | Gone already | `SilentCall.SignalInServerPauseCostsLocks` |
| A tied commit that is in doubt for 2 s of an unlock ends the life | [Fixed](bugs/tied-unlock-in-outage-ends-life.md) | |
| 16 MiB of queued writes end the life | [Fixed for long writes](bugs/long-write-in-outage-ends-life.md) | |
| A standby on any stripe but the first looks only twice a second | Gone already: it looks every 60 ms at least, and that had no test | `TwoStripes.AStandbyOnAnotherStripeThanTheFirstTakesOverInTime` |
| A thread that has given its guard away has its own rows refused after a revocation | True until the guard is dropped, and kept. A move that gives a guard away looks just like one inside a shared vector, and [taking it for that unfenced a leader](bugs/neighbours-move-unfences-leader.md) | `Callers.ALentGuardFencesBothUntilItIsLetGo` |
| One worker takes another's write error, for mirrors and for `EIO` too | Not so, by reading: both kinds of server use `FileDisk`, which does not look at the error's number | `FileDisk.LedgerTakesLogsWriteError`, for `ENOSPC` |
| A peer has more connections than the manual says | True: five to stripe 0, for data, beats, revocations, counts and repairs. The manual now says so | |
| Paused peers that are revoked are never evicted | Gone already | `Connections.RevokedPeersKeepNewcomersOut` |
| A reader can ask to be served urgently | That puts its reads behind the heartbeats, and ahead of nobody's. But a leader took it for a joiner, and so for a sign that peers reach it. It no longer does, for a user who may only read | None: the library's own readers never ask |
