# paused-waiter-blocks-all-creations

State: fixed.

Found by a model that followed up other testers' leads.

**How it showed.** A domain was removed while a paused standby waited for it. Nobody could create any domain until the standby's lease ended.

**Cause.** The remover handed the lock to the standby, and the next creator waited for that index under the catalogue's lock.

**Fix.** A creator waits 20 ms for an old index, and then plans again without it. It waits for good only if there is no other.

**Test.** `test_paused_waiter_blocks_all_creations`.

**Cost.** Each creation pays those 20 ms while the standby stays paused.
