# dead-writers-row-drops-kept-rows

State: fixed wherever the domain has room for both the old rows and the new.

**Who found it.** It was left over from [full-disks-refusal-drops-kept-rows](full-disks-refusal-drops-kept-rows.md).

**How it showed.** A column of 16 MiB kept 1 MiB. A writer was cut off in a row of 750 KB, and most of the older rows were gone.

**Cause.** Every way of committing moved the head before it stored the row.

**Fix.** `require_room` drops only what the ring itself needs. `Owner::drop_surplus` sees to the limit after the commit, and a steward does so at the end of the same
batch. See [planning-drops.md](../planning-drops.md).

**Test.** `test_dead_writers_row_drops_kept_rows`, `KeptBytes.DeadWritersRowDropsKeptRows` for a crash at every step of four ways, and
`KeptBytes.LoseNothingToADraftThatIsAbandoned`.

**Cost.** A commit that causes a drop is no longer made by the release, which is one more write of the record. A reader may see the column over its limit for that
moment. If the writer dies then, it stays over by that commit until the next.

**What else was tried.** When the new rows need the very bytes of the old ones, those must be overwritten before the commit. No order of writes keeps them if the
writer then dies, so that part is a limit.
