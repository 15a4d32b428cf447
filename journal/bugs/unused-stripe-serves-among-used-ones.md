# unused-stripe-serves-among-used-ones

State: fixed.

Found by a model that fixed its siblings.

**How it showed.** One stripe's server was started on a copy that had been made before the first use. Clients opened the region, with that stripe blank.

**Cause.** A new file with no mark is what a first start looks like, and the stripes' servers do not know each other.

**Fix.** A client knows them all. The first fix went by revocations, which reach stripe 0 last. It told nothing until a life had ended, or for stripe 0 until a seat had had two, so a region whose first peers lived long
was unprotected however much they wrote. Its first version also took any life above 1 for a second one, and the fault search met that false refusal within 200 runs.

Now no peer attaches until every stripe has stored "announced", and then every stripe "begun". A stripe with neither, beside one that has begun, is an unused copy. One stage would not do: a client that is killed half way
leaves just that picture. An accusing answer is checked by a second one, and a restore does not ask.

A request and a log command of their own would have been plainer. But a mirror that has yet to be upgraded would die of the command. So each stage is a revocation of life 0, which ends nobody, and is read with the others in one request.
A real revocation overwrites it, and stands for "begun". That is not so in a region that format 2 made, whose first revocation may have stopped half way with nothing announced. Those have restore number 0, and keep the old rule.

**Test.** `test_unused_stripe_serves_among_used_ones` in `tests/bugs/test_marks.py`, for either stripe, after one job and after twenty.

**Cost.** Eight bytes a seat from each stripe when a client opens a region of several. Its first peer ever makes two more commits on each stripe, one after another.

**Format 2.** Its stripe 0 from before the first use passed until a seat had had two lives. So the migrator of a region with several stripes never takes a seat's first life, and its own end is that proof. `test_unused_first_stripe_of_format_2_is_served_blank` shows it.

**What is left.** A copy that `--moved` vouches for is believed.
