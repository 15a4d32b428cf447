# handler-of-second-table-keeps-catalogue

State: fixed.

Found by a model that tested promises 4 and 5.

**How it showed.** A Python signal handler makes a domain through a second `Table`, while its thread grows one. It hangs, and keeps the catalogue locked.

**Cause.** The thread's note that it holds the catalogue named one life, and not the table.

**Fix.** It names the table's id, so the handler's call is refused with `invalid_argument`.

**What was not changed.** A pin is also kept for one peer, so a thread that holds a domain through one `Table` can wait for itself through a second. The table's id will not do there. A restored copy shares it, and to hold a domain in both is ordinary work, which would be refused.

**Test.** `test_handler_of_second_table_keeps_catalogue`.

**Cost.** Such a handler is also refused for a restored copy of the region.
