# reopened-table-doubles-async-rows

State: fixed.

Found by a model that read bug reports on other systems.

**How it showed.** A service closed its table and opened another while a task still awaited a submission. The next `aio.append` raised "the Receipts belong to another Table::open call", and its row landed.

**Cause.** Listeners were found by the peer's address, and the new peer had been given the old one's.

**Fix.** They are found by a weak reference, which is equal for no other peer for as long as it exists. The listener is also found before the row is submitted.

**Test.** `test_reopened_table_doubles_async_rows` in `tests/bugs/test_asyncio.py`.

**Cost.** None.

The first test passed on the old code too: its pending append kept the old peer alive, so no address was used twice.
