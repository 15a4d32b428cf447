# refused-append-poisons-every-flush

State: fixed.

Found by a model that tested the fixes of flush.

**How it showed.** With a task for each request, one `aio.append` raised `ColumnFull`. The next 100 requests' flushes all failed, though their rows went in.

**Cause.** [The rule](../flush-and-order.md#the-rule) counted only a flush as a sender's hearing.

**Fix.** A receipt that has been waited for, or taken from its `Receipts`, answers for its own row.

**Test.** `test_refused_append_poisons_every_flush`, and `Flushes.AReceiptThatIsReadAnswersForItsOwnRowAlone`. The sender in `test_to_thread_flush_confirms_lost_row` no longer reads its receipt.

**Cost.** One later flush still reports the loss, as in the release.
