# dead-table-says-it-carries-on

State: fixed.

Found by a model that built a pipeline from the manual.

**How it showed.** A region is restored under a running peer. Its first error was transient and said that it carries on, though it never can.

**Cause.** The message went only by the option `rejoin`.

**Fix.** If the rejoin has met a lasting error, the revocation's error quotes it and is not transient. Until then nobody knows how the rejoin will end, so the message says
that the peer rejoins if it can.

**Test.** `test_dead_table_says_it_carries_on`.

**Cost.** None.

**What failed.** At first a full disk counted as a reason why the peer cannot rejoin. That hid it from [the code that reads receipts on a full disk](full-disk-withholds-receipts-of-committed-rows.md), whose test failed in the next full run.
