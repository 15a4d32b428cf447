# newcomer-keeps-stripes-refusal

State: fixed.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A table was opened while stripe 1 was down. The server first came back refusing everyone, and was then started with `--moved`. That table repeated the refusal for good, and after one call there it could not lock on stripe 0 either.

**Cause.** The fix of [dead-stripe-shuts-out-newcomers](dead-stripe-shuts-out-newcomers.md). `WordPool::check_other_stripes` keeps any error as its verdict on the stripe. Only "never used" should be final. The release refused the open.

**Fix.** No failure is final. `StripeCheck` asks again whenever a link is about to use a stripe whose last check has failed. So even "never used" passes once the right file is served, though [at first that closed the right file](unused-file-makes-peer-close-right-one.md).
I first thought of asking again from the failure's callback, but that would call a refusing server a hundred times a second.

**Test.** `test_newcomer_keeps_stripes_refusal`.

**Cost.** One more connection to a stripe whose first check failed.
