# settling-storm-loses-rows-at-close

State: fixed.

Found by a model that tested the core through servers.

**How it showed.** Forty-eight peers submitted through a server while another kept locking the column. Their backlog outlasted the 10 s of closing, and up to 15,203 of 35,100 rows were never stored.

**Cause.** That of [blank-verdicts-start-settling-storm](blank-verdicts-start-settling-storm.md).

**Fix.** The same.

**Test.** `Offers.AFirstParcelThatNobodyTookCostsNoSearch`.

**Cost.** The same.
