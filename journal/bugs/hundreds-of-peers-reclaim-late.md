# hundreds-of-peers-reclaim-late

State: open.

Found by a model that wrote the missing test of this known issue.

**How it shows.** In the simulator, 64 peers each hold 500 domains, behind a third of a link of 1 Gbit/s. Eight die. Callers get their domains 1.1 to 1.4 s after the revocations. We had expected only the sweep to be late.

**Cause, by counting.** Footprints that full rule out little, so each of 16 passes reads much of the table, in batches of megabytes. A caller repairs for itself, but each of its round trips waits behind those.

**What was tried.** Passes that together had over 250 ms of the link to read kept only 8,192 lines on their way. On a whole gigabit, callers then took 306 to 401 ms. That scene was not timed without the change, and a third of the
figures above is hardly more. So it was not kept. The footprints, which every batch of repairs reads again, may be what then fills the link.

**Test.** `LongSweep.HundredsOfPeersEachHoldHundreds`, an expected failure.
