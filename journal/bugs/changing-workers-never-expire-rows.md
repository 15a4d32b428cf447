# changing-workers-never-expire-rows

State: fixed.

**Who found it.** A model that went by public bug reports on other systems.

**How it showed.** Every peer lived for under 10 s, each in a container of its own. Rows of idle columns never expired.

**Cause.** The region's clock was saved only every 10 s, and a successor on another host went on from the saved time. A close already saved it, but a death did not.

**Fix.** A timekeeper leaves at most a 32nd of its term unsaved. A successor also counts, by its own clock, from when it first read the last write. See
[fitter-timekeepers.md](../fitter-timekeepers.md).

**Test.** `test_changing_workers_never_expire_rows` and `Timekeepers.ThatAreKilledInTurnOnOtherHostsKeepTheClockGoing`.

**Cost.** A new timekeeper writes the clock in each round of its first 16 s. A change of host still loses up to a second.
