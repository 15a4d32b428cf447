# brief-locks-still-miss-dead-leader

State: open. No fix has been tried.

Found by a model that tested the fixes. It is what is left of [brief-callers-never-reclaim-dead-leader](brief-callers-never-reclaim-dead-leader.md).

**How it shows.** A leader that is its own steward on eight stripes is killed. Programs in turn each make one `lock`. With timeouts of 4 to 7 ms it took up to 11 programs, and once none of 30 got it. With 0, 2, 12 or 20 ms it took at most 3, and with 200 ms one. The machine was overloaded.

**Cause.** It was not traced. Perhaps the deadline passes in the drain's first reads, before any steward is revoked.

**Test.** None yet.
