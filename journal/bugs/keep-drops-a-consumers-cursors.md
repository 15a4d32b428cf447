# keep-drops-a-consumers-cursors

State: fixed.

Found by a model that followed the manual as a newcomer.

**How it showed.** `fablock keep URL .consumer/billing --age 1s` succeeded. Soon afterwards the consumer was gone, and it read everything again. `ls` lists that column as any other, so a loop over the domains would do this.

**Cause.** A consumer's cursors are the rows of an ordinary column.

**Fix.** `Column::keep` and `Column::open_all` refuse to give that column a limit, and so every language and the command do. `append` and `truncate` still take it, and the manual warns of those.

**Test.** `test_keep_spares_a_consumers_cursors`.
