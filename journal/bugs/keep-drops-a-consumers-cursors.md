# keep-drops-a-consumers-cursors

State: fixed in the command.

Found by a model that followed the manual as a newcomer.

**How it showed.** `fablock keep URL .consumer/billing --age 1s` succeeded. Soon afterwards the consumer was gone, and it read everything again. `ls` lists that column as any other, so a loop over the domains would do this.

**Cause.** A consumer's cursors are the rows of an ordinary column.

**Fix.** The command refuses to give that column a limit. The library's `keep` still takes it, as do `append` and `truncate`, and the manual warns of those.

**Test.** `test_keep_spares_a_consumers_cursors`.
