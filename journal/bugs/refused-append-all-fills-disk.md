# refused-append-all-fills-disk

State: fixed.

**Who found it.** A model that tested the last fixes again.

**How it showed.** An `append_all` of four rows of 18 MB, to a server with 67 MiB free, gave `no_space` and left 17. Truncating the columns gave none of it back. The release has it too.

**Cause.** Each column's row is stored before room for the next is asked for, and nothing discarded pages past a tail. A transaction's rows did the same.

**Fix.** A draft or a transaction that a full disk refuses discards the whole pages of its rows, while it still has the locks. Reserving for every row first would do through a server, but on a mapped file a reservation takes the pages too.

**Tests.** `RoomForOneRow.RefusedAppendAllFillsDisk` and `RoomForOneRow.ARefusedTransactionGivesItsPagesBack`.

**Cost.** None until a row is refused. A writer that dies or is revoked first still leaves its pages to the column's later rows, and so does one whose column is mapped and has at most 8 MiB, since those never give pages back.
