# newcomer-keeps-stripes-refusal

State: open.

**Who found it.** A model that tested the later fixes of lost stripes and old copies.

**How it showed.** A table was opened while stripe 1 was down. The server first came back refusing everyone, and was then started with `--moved`. That table repeated the refusal for good, and after one call there it could not lock on stripe 0 either.

**Cause.** The fix of [dead-stripe-shuts-out-newcomers](dead-stripe-shuts-out-newcomers.md). `WordPool::check_other_stripes` keeps any error as its verdict on the stripe. Only "never used" should be final. The release refused the open.

**Test.** `test_newcomer_keeps_stripes_refusal`, an expected failure. It was found too late in its stage for a fix to be tested, and none was tried.
