# remark-keeps-an-old-cause

State: fixed.

**Who found it.** A model that followed the manual's recipes.

**How it showed.** A mirror said "Connection refused" of another that had been up again for 10 s, and was waiting for the third.

**Cause.** The error of the last failed call was kept until the next failure.

**Fix.** It is dropped when that mirror first reports on a connection.

**What else was weighed.** To drop it at every report would hide the error of a mirror that can call but cannot be called.

**Test.** `Pledged.RemarkKeepsAnOldCause`.

**Cost.** None.
