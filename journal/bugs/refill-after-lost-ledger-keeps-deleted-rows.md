# refill-after-lost-ledger-keeps-deleted-rows

State: fixed.

**Found by** a model that recorded the core under faults.

**How it showed.** A mirror lost both copies of its ledger and was refilled. Rows that were then deleted stayed in its file.

**Cause.** The ledger has the log's length. Without it the log became 4 MiB, and only those were ever erased. A lone server's restore did the same.

**Fix.** A store that starts with no ledger discards the rest of the old log, which nothing could read any more.

**Test.** `LostLedger.RefillAfterLostLedgerKeepsDeletedRows` in `tests/store/ledger_damage_test.cpp`.

**Cost.** None. The log still stays at 4 MiB, which costs speed until that mirror is started with no file.
