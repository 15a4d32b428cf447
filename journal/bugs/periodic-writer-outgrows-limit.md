# periodic-writer-outgrows-limit

State: fixed.

**Who found it.** A model that tested the lock and the stewards.

**How it showed.** Columns that kept 64 KiB and got a row every 1.5 s through a server never dropped one.

**Cause.** A steward lets go of its columns after an idle second. On taking one again it committed the waiting run before it had read the limit, and only a later run of
the same hold could drop anything.

**Fix.** A parcel waits until the limit is read and its drop can be made. A column with a restore's gap, which used to pass its limit too, now counts as full at the
limit, so that the lock drops its rows. See [planning-drops.md](../planning-drops.md).

**Test.** `StewardsDrops.PeriodicWriterOutgrowsLimit`.

**Cost.** The first run of each hold waits one more round trip if its column has an annex, and a few more if it needs a drop. The sender's later parcels wait behind it.

**What else was tried.** The finder proposed to drop once the limit had been read. That was not taken, since a column that is lent in between would still grow without
bound.
