# timed-out-appends-starve-submission

State: fixed.

Found by a model that tested the core by path, with guards, ties and deadlines. The release has it too.

**How it showed.** Among three peers, hundreds of grants passed a submitted row while its peer kept trying an `append` with a timeout of 50 ms.

**Cause.** A row joins the lock's queue once it has seen enough grants pass. The end of any job of the column reset that count, even that of an append which gave up behind it.

**Fix.** A job that its caller has left resets nothing. The tester's thread sanitizer also saw the count read without its mutex, which it now has.

**Test.** `Order.TimedOutAppendsStarveSubmission`.

**Cost.** One more uncontended mutex for a visit.
