# moved-stripe-blocks-restart

State: fixed.

Found by a model that tried the manual's recipe on one stripe of three.

**How it showed.** One stripe's mirror was moved to another machine. The old machine then could not restart with the new URL, and its log advised removing the file, which had sound mirrors of two other stripes.

**Cause.** A process served its mirror of every stripe in the URL, and bound all their addresses or none. The advice was written for a file with one stripe.

**Fix.** The file remembers that the mirror was replaced, and the next start leaves it out. If the machine was down at the time, it leaves out a mirror whose address is another host's, or at which that mirror answers.
With no file, each stripe's heir is looked for, where only the first stripe's was. The log says to keep the file.

**Test.** `test_machine_restarts_after_one_stripe_has_left_by_hand` and `test_stripe_that_has_left_does_not_come_back_with_a_new_disk` in `tests/bugs/test_one_address.py`.

**Cost.** None.
