# idle-column-refuses-tries

State: open.

Found by a model that tested the limits that the docs admit.

**How it showed.** For about a second after several peers had appended through a word server, `try_lock` found the idle column busy. `lock` got it at once.

**Cause.** A holder stays for offers for 128 round trips, and leaves early only for a waiter that has announced itself. A try withdraws at once.

**Not fixed yet.** A try could wait a few round trips when the record says that the holder serves. But it cannot tell an idle holder from a busy one, so each poll would end a busy hold, and send all its senders back to the lock. The try
needs a way to ask that only an idle holder heeds. Meanwhile use `lock` with a short timeout.

**Test.** `test_idle_column_refuses_tries`, an expected failure.
