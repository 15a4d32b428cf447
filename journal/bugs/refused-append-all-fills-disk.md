# refused-append-all-fills-disk

State: open.

**Who found it.** A model that tested the last fixes again.

**How it showed.** An `append_all` of four rows of 18 MB, to a server with 67 MiB free, gave `no_space` and left 17. Truncating the columns gave none of it back. The release has it too.

**Cause.** Each column's row is stored before room for the next is asked for, and nothing discards pages past a tail. Later rows of those columns do use them.

**Why it is open.** It was found too late for a fix to be tested, and none was tried. Reserving for every row first would do through a server, but on a mapped file a reservation takes the pages too.

**Test.** `FullServer.RefusedAppendAllFillsDisk`, an expected failure.
