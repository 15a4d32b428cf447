# growth-run-accused

State: open, in the benchmark's checker. No sign of a lost row was found, but the run cannot be called verified.

**How it showed.** A run on 44 machines grew from six servers to twelve under 600,000 rows a second, with `--mix` and eight followers. Some stripes starved for minutes. The checker counted 6,903 breaks of exclusion and 15 of appends. It keeps the first three of each on each follower. Those all say "N refused rows landed" or "N acknowledged rows are not in their column".

**A cause that gives both messages.** A follower has no accounts until the run ends. It takes a row for acknowledged once the same column holds a row that its writer made 131,072 rows later. A feeder stops taking receipts ten timeouts after its last row, and its table then goes on committing the backlog while it closes. Those rows are unanswered, and the oldest are wrongly summed as acknowledged. The surplus is counted modulo 256 and read with a sign, so a surplus of 146 is reported as 110 missing rows.

## What is shown

- `Reconciling.UnansweredRowsThatLandedLongAgoAreAccusedOnlyIfTheAccountsComeLate` gets both messages from an honest record. The same record passes when the accounts are there from the start.
- The run met the conditions. All 256 peers closed with rows not known to be committed, so no accused peer lacked them. 7,027,555 rows were unanswered when the feeders stopped, and 5,028,895 after the closes, so about 2.0 million were answered to nobody. The audit found 2,067,180 unanswered rows in their columns.
- The logs keep 30 of the reports. In each, the writer's last acknowledged row in that column has a number from 191,947 to 319,886, and a writer made about 410,000 rows. The rule needs 131,072 between the two.
- Six reports of missing rows were kept. A writer picks columns at random with known weights, so the number of its last acknowledged row predicts how many it had there. All six fit a surplus, and none fits a loss:

| Column, peer | Rows summed | Predicted | Acknowledged, if a surplus | Acknowledged, if a loss |
|---|---|---|---|---|
| 9, 31 | 2,090 | 1,944 ± 44 | 1,897 | 2,153 |
| 16, 95 | 1,259 | 1,175 ± 34 | 1,118 | 1,374 |
| 16, 155 | 1,621 | 1,386 ± 37 | 1,386 | 1,642 |
| 33, 123 | 755 | 573 ± 24 | 565 | 821 |
| 33, 168 | 744 | 573 ± 24 | 598 | 854 |
| 40, 112 | 647 | 415 ± 20 | 411 | 667 |

- Those six are in hot columns, where a surplus can pass 127. The 24 kept reports of refused rows are in columns 159 to 486, with 1 to 34 rows each.
- No row was out of its writer's order or dropped unread, and no account had the right count and a wrong digest. A damaged or repeated row or a falling epoch is reported as it is read, so one that a follower met would have come first, and none did. 98,196,455 rows matched their receipts exactly.

## What is not shown

- That every report has this cause. The accounts and the columns are gone, and 6,888 reports were only counted, nine breaks of appends among them. Even their wording is unknown.
- That the accused accounts, about 200,000 rows, are right. A real loss, a wrong position or a refused row that landed would be hidden in an account that is already wrong.
- That the accused columns were on the stripes that starved. The logs do not give a column's stripe.

## Why the checker is unchanged

A digest is a sum, so a row that was entered too early cannot be taken out again. Excusing a surplus for a writer with unanswered rows would also excuse a loss. A larger limit costs every follower memory in the long run. The likely fix is to send the followers the writers' oldest unanswered numbers during the run, so that only answered rows are summed.
