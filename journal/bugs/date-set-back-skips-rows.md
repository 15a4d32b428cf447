# date-set-back-skips-rows

State: fixed.

**Who found it.** A model that read public bug reports on other systems.

**How it showed.** After the date was set back by 3 s, `position_at` and `row_at` passed over 3 s of rows for any earlier time, for good.

**Cause.** A time was turned into an age by today's date.

**Fix.** The timekeeper records each step back before it saves the clock, and a reader allows for one that has not been recorded yet. A date stands for the earliest time
at which it was shown. Three steps are kept, and a fourth joins the two that are most alike, which only makes answers earlier.

**Test.** `WrongDates.DateSetBackSkipsRows`, with seven steps.

**Cost.** It uses two spare lines of the catalogue, which earlier releases ignore. Each call reads them, in one more round trip. Steps that an earlier release's
timekeeper saw are not known, and nor are any if both lines are damaged.

**What else was tried.** A date in each mark would have needed a new format. One sum of all steps would have made every later answer early, for ever.
