# loss-callback-starts-after-unlock

State: fixed.

Found by a model that tested guards, ties and deadlines.

**How it showed.** A busy Python leader was paused past its lease 12 times. In 2 to 4 of them its `on_loss` callback began after the unlock had returned, and so in the leader's next, healthy term.

**Cause.** The callback's thread had the cause, and waited for the interpreter. The leader heard of the loss from its own write, and unlocked. The thread then called back without asking again.

**Fix.** Once it has the interpreter, the thread asks whether the guard is still held. It keeps only a weak reference, so a dropped guard is still unlocked.

**Test.** `test_loss_callback_starts_after_unlock` keeps the interpreter from the loss until the unlock. It fails without the fix.

**Cost.** None.
