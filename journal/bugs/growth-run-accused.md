# growth-run-accused

State: fixed, in the benchmark's checker. No sign of a lost row was found, but the run that showed it cannot be called verified.

**How it showed.** A run on 44 machines grew from six servers to twelve under 600,000 rows a second, with `--mix` and eight followers. Some stripes starved for minutes. The checker counted 6,903 breaks of exclusion and 15 of appends. It keeps the first three of each on each follower. Those all say "N refused rows landed" or "N acknowledged rows are not in their column".

**A cause that gives both messages.** A follower has no accounts until the run ends. It takes a row for acknowledged once the same column holds a row that its writer made 131,072 rows later. A feeder stops taking receipts ten timeouts after its last row, and its table then goes on committing the backlog while it closes. Those rows are unanswered, and the oldest are wrongly summed as acknowledged. The surplus is counted modulo 256 and read with a sign, so a surplus of 146 is reported as 110 missing rows.

## What is shown

- A test got both messages from an honest record, which passed when the accounts were there from the start.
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
- A later overloaded mix at 2 million rows a second, still with the old checker, had one report: 19 refused rows in column 2. That writer's last acknowledged row there was number 29,794 of about 219,000 that were due, and 542,904 unanswered rows had landed in the run. So it fits this cause too, which is no proof.

## What is not shown

- That every report has this cause. The accounts and the columns are gone, and 6,888 reports were only counted, nine breaks of appends among them. Even their wording is unknown.
- That the accused accounts, about 200,000 rows, are right. A real loss, a wrong position or a refused row that landed would be hidden in an account that is already wrong.
- That the accused columns were on the stripes that starved. The logs do not give a column's stripe.

## The fix

A digest is a sum, so a row that was entered too early cannot be taken out again. The follower therefore no longer guesses. A writer's rows form blocks of 16,384, and one bit of each row's id says that an earlier block has been answered whole, with no `unknown`. The row's number picks which of the last 1,024 blocks it speaks for. A follower sums only the rows of such blocks, and keeps all others until the accounts come. A word that is missed costs memory, never a verdict.

| Option | Why not |
|---|---|
| A feeder takes every receipt until its table has closed | A close ends rows as `unknown`, and a killed writer takes none, so both would still be accused |
| A feeder stops at 131,072 unanswered rows | It changes the load, and an old `unknown` is still accused |
| Writers send their oldest unanswered number through a column | It needs a seat and a second channel, and one `unknown` holds the number back for good |
| Followers keep every row | 14 GB each in the long run |
| Excuse a surplus | It would excuse a loss too |

The bit came from the stream's number, so a machine may now start 32,768 writing threads, where it was 65,536.

Three more faults were mended on the way:

- **Too lax.** A refused row that landed was excused if it came after its writer's last acknowledged row in that column, and any other row was unanswered and absent. Every overloaded run ends so. A writer now keeps a bit for each of its last 2,097,152 rows, and only a row that is itself unanswered is excused. Older rows are still judged by the count.
- **A second false accusation.** If a limit overtook a follower in mid-run, and a writer's last row in that column was in the gap, the checker said that the row was gone. It now says so only if it read an earlier row of that writer after the last gap. The checks of short rows and of rows in doubt for several columns, which a gap also broke, are skipped after one. `rows_unmatched` counts the rows that a gap left without a match.
- The counts in the two messages now say that they are modulo 256.

## Before and after

Two parts with four peers, 64 columns, and two stripes of three mirrors, all on one crowded machine, with `--mix`. In the overloaded runs the load was 60,000 rows a second with timeouts of 200 ms, and every server was stopped for 6 s. Each was run once, and the machine's other work differed much between them.

| Checker | Load | Acknowledged plain rows | Unanswered | Of those, landed | Verified, with the mix's | Violations |
|---|---|---|---|---|---|---|
| Old, with its window cut to 1,024 | Overloaded | 120,855 | 134,708 | Miscounted | 32,082 | **185** |
| New | Overloaded | 77,899 | 55,671 | 22,542 | 77,960 | 0 |
| New, with blocks cut to 1,024 | Overloaded | 8,592 | 121,970 | 21,230 | 8,635 | 0 |
| New, with columns of 0.05 s | Overloaded | 7,618 | 129,548 | 28,417 | 7,632, with 7 dropped and 51 unmatched | 0 |
| New, with blocks cut to 1,024 | 8,000 a second for 30 s | 240,243 | 0 | 0 | 245,500 | 0 |

## Memory in the long run

This is arithmetic, for 3 million rows a second over 20 minutes, with 256 peers of nine streams each and 89,600 columns.

| What | On one host |
|---|---|
| Its eight peers' accounts and bits | 55 MB |
| The plan of the mix, and the times of recent rows | 400 MB |
| A follower's sums, for 8,192 columns | 300 to 600 MB |
| Its rows that wait, about three blocks of each writer and the mixers' rows | Under 250 MB, with the vectors' slack |
| The same while every writer has an overdue receipt | 12 MB more each second, which is reused afterwards |
| For good, if every writer gets an `unknown` at one moment | 17 MB |
| All the accounts, on a follower's host once its peers have left | 3.3 GB |

A scratch program fed one reconciler an even share of that load's plain rows, with every receipt in time. Its private memory, with the program's own tables, was 516 MB after 30 s of the load, 569 after 120 and 575 after 270, where a time limit ended it. A row cost 320 ns. No run on machines had used this checker when this was written.

## Tests changed

`UnansweredRowsThatLandedLongAgoAreAccusedOnlyIfTheAccountsComeLate` asked for the false accusation. The `Overloaded` tests replace it: one passes the honest record, and five reject forgeries of it. `ARefusedRowThatLandedLongAgoFails` now goes three blocks on, where it went three windows. The others only name the row that they answer.
