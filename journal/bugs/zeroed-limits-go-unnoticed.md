# zeroed-limits-go-unnoticed

State: fixed.

It was among the README's known issues, which do not say who found it.

**How it showed.** The line with both copies of a column's limits was zeroed. The column then had no limits, and nothing said so.

**Cause.** A blank line also means that `keep()` was never called.

**Fix.** `keep()` inverts the last word of the annex's label, which lies far from that line. A blank line is then `corrupt`, and a restore names the loss.

**Test.** `SourceLoss.ZeroedLimitsGoUnnoticed`.

**Cost.** `keep()` writes one more line. Limits that the release set get the mark at their next `keep()` or restore.
