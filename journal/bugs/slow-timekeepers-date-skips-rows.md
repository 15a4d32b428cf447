# slow-timekeepers-date-skips-rows

State: fixed.

**Who found it.** A model that read public bug reports on other systems.

**How it showed.** The timekeeper's host had a date that was 30 s behind. A writer on another host asked for the rows since a time that it had noted, and got none of 20.
The manual admitted the same after a move to a timekeeper whose date was ahead.

**Cause.** The clock that finds positions took the difference of two hosts' dates for time that had passed.

**Fix.** It counts no time from one host to another, for a reader or for a new timekeeper. So a row never seems older than it is.

**Test.** `WrongDates.SlowTimekeepersDateSkipsRows` and `OfANewTimekeeperThatIsAheadSkipNoRows`.

**Cost.** Answers are earlier. On another host they are early by the age of the clock's last write, which is up to 10 s while a peer runs. They are also early by any time
for which no peer ran, if the next started after a reboot or in another container. So brief jobs that each have a new container get nearly every row.

**What else was tried.** Trusting the dates across a time with no peer would have kept those answers tight. But a host that finds the last date an hour back cannot tell
an idle hour from a slow predecessor, since the region holds the same bytes in both histories. Only the early answer is right in both.
