# hundreds-of-peers-reclaim-late

State: open.

Found by a model that wrote the missing test of this known issue.

**How it shows.** In the simulator, 64 peers each hold 500 domains, behind a third of a link of 1 Gbit/s. Eight die. Callers get their domains 1.1 to 1.4 s after the revocations. We had expected only the sweep to be late.

**Cause, by counting.** Footprints that full rule out little, so each of 16 passes reads much of the table, in batches of megabytes. A caller repairs for itself, but each of its round trips waits behind those.

**What was tried.** Passes that together had over 250 ms of the link to read kept only 8,192 lines on their way. On a whole gigabit, callers then took 306 to 401 ms. That scene was not timed without the change, and a third of the
figures above is hardly more. So it was not kept. The footprints, which every batch of repairs reads again, may be what then fills the link.

**The test passed by luck.** It began to fail early in the work on format 6, so we ran its scene on four seeds, and on format 5 too. These are the longest waits in ms, where its ceiling is 1,750.
A *p* marks a run in which a peek missed a revoked holder's death, and a *t* one in which a caller got no dirty guard.

| Code | Seed 1, the test's | 2 | 3 | 4 |
|---|---|---|---|---|
| Format 5 | 1,389 | 1,666 p | 1,950 p t | 2,322 |
| Format 6 | 1,966 p | 1,842 p | 1,569 t | 1,947 |
| With batches an eighth as large | 992 | 906 p | 943 | Not run |
| With batches divided by the number of the dead | Under 1,750, p | 1,288 | 1,038 | 1,342 |

So format 6 is no worse, and we did not find which change moved the first seed. Smaller batches do help. But with the last form, `ManyDeaths.LargeClusterStallsAfterDeathsThatHeldThousands` took 345 ms where 250 are promised.
So the batches are divided only in a pass of 8,192 domains or more, which is late in any case. Both tests then pass, with their seeds and limits as they were. Bounding the lines in flight by the measured round trip may serve both scenes.

The peek's answer was [a bug of its own](peek-during-a-repair-misses-the-death.md). The runs marked *t* have not been traced.

**Test.** `LongSweep.HundredsOfPeersEachHoldHundreds`, an expected failure.
