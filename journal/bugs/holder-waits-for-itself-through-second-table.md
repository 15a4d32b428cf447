# holder-waits-for-itself-through-second-table

State: open.

**Who found it.** A model that read the code, as a lead. It was shown later.

**How it shows.** A thread holds a domain in a `with` block of one `Table`, and appends to it through a second. It waits until its timeout, where one table would refuse it at once.

**Cause.** A pin names its peer, and each table is a peer of its own.

**Why it is open.** To compare regions instead of peers is a few lines, but it would refuse programs that work today. A second table is the usual stand-in for another process. Its wait ends well if the first table is revoked or cut off, and a program may count on its timeout, on a stop or on a cancellation. At the call, such a wait looks just like the one that hangs. Nothing was built.

**Test.** `test_holder_waits_for_itself_through_second_table`, an expected failure.
