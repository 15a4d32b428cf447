# unused-stripe-serves-among-used-ones

State: partly fixed.

Found by a model that fixed its siblings.

**How it showed.** One stripe's server was started on a copy that had been made before the first use. Clients opened the region, with that stripe blank.

**Cause.** A new file with no mark is what a first start looks like, and the stripes' servers do not know each other.

**Fix.** A client knows them all. Every revocation reaches stripe 0 last, so a stripe with none beside a stripe 0 with one is an unused copy. So is a stripe 0 with none, if another has ended a seat's second life.
The request that opens each stripe's link now reads those, and an accusing answer is checked by a second one. A restore does not ask.
My first version took any life above 1 for a second one. Lives go in steps of 16, and the fault search met the false refusal within 200 runs.

**Test.** `test_unused_stripe_serves_among_used_ones` in `tests/bugs/test_marks.py`.

**Cost.** Eight bytes a seat from each stripe when a client opens a region of several.

**What is left.** It tells nothing until a life has ended, or for stripe 0 until a seat has had two. That test's `[0-1]` is an expected failure for the second.

**The attempt to break it.** A new tester had unused copies refused in three scenes of four. The fourth is the part that is open, and takes only one confirmed `fablock append`: a region whose first peers live long is unprotected, however much they write.
