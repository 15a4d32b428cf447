# refused-offer-drops-kept-rows

State: fixed.

Found by the table of tests in `tests/ways`.

**How it showed.** A row of a source that had been shut out was offered to the holder of a column with a limit of bytes. The row was refused, and yet the column's oldest row was gone. The other ways kept it.

**Cause.** The holder made room for a parcel before it checked the parcel's source, generation and reach.

**Fix.** It makes room last.

**Test.** `Ways.GiveAColumnTheModelsRows`, for both mailbox routes.

**Cost.** None.
