# loss-callbacks-unlock-crashes-owner

State: fixed.

Found by a model that tested guards, ties and deadlines.

**How it showed.** A C++ leader left its guard's scope while the `on_loss` callback was running. The callback then unlocked, as the manual allows, and the owner died of SIGSEGV.

**Cause.** The unlock waited for the callback with the guard still full. The callback's unlock emptied it, and the owner went on with null pointers.

**Fix.** The unlock empties the guard before it waits, so the callback gets `not_held`. Two unlocks at the very same moment are still a data race, as for any use of one guard by two threads, and the manual now says how to avoid that.

**Test.** `test_loss_callbacks_unlock_crashes_owner`, which fails without the fix.

**Cost.** None.

**The test's own race.** CI refused stage 3 for this file of tests. The callback waited for the first unlock by watching the loss descriptor's number become invalid. The sweep that follows a revocation
opens an event descriptor, which could take that number first, and the callback then waited for ever. With twelve runs at once on four cores, 12 of 48 hung, each with that number reused. The callback now watches a flag that only
its own descriptor has, and 1,200 runs pass. The test asks what it did before.
