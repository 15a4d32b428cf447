# burst-into-small-kept-column-stalls-it

State: fixed.

**Who found it.** A model that tested large regions and overload.

**How it showed.** 192,000 rows for a kept column of 64 KiB were still waiting after 40 s.

**Cause.** A sender made runs that were larger than the column. The steward could only send them to the lock, where each drop takes several round trips.

**Fix.** A run is no larger than its column, and a pass ends when a kept column has had a lap, where it used to bounce the other runs. The burst now took 2.3 s.

**Test.** `StewardsDrops.BurstIntoSmallKeptColumnStallsIt`.

**Cost.** Passes are smaller during such a burst.
