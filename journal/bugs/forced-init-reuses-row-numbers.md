# forced-init-reuses-row-numbers

State: fixed.

Found by the model that fixed the deadlines. It followed a lead in [row-numbers.md](../row-numbers.md).

**How it showed.** The journal admitted it, and a test with 100,000 rows then showed the floor ignoring them. A dataset with over 2^32 rows would have had its numbers
used again after `init --force`.

**Cause.** The new table starts 2^32 above the highest position. A dataset's log takes two lines for a block of rows, so its numbers are far ahead of that.

**Fix.** The format reads each dataset's log, as a deletion does. If it cannot, it takes a restore's larger jump.

**Test.** `ForcedFormat.ForcedInitReusesRowNumbers`. It checks the margin, and does not append four billion rows.

**Cost.** A forced format reads the catalogue and every dataset's log.
