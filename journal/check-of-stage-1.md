# The check of stage 1

A model that wrote none of the code listed the promises about rows, locks and upgrades. It recorded what real clients sent and got back under load and faults, and checked each record against them.
**No record showed a lost, doubled, changed, misplaced or reordered row, or any other wrong answer.** Several runs failed on time or on recovery, and [the finds](#finds) list them.

The code was b38f754f, unless a run says otherwise. Everything ran on one machine of 32 cores whose load was 100 to 310. So leases were 1.5 to 4 s, the rates were low, and no time is judged.

## The recorders

| Recorder | Clients |
|---|---|
| Served | 22 to 24 C++ peers and 4,096 domains, with TLS. They submit, append, lock, transact, peek, read and truncate, with tied rows and tokens. A proxy delays and cuts the links |
| Pipeline | About 35 Python programs. They add sources, followers, retention, datasets, leaders, growth, removals and backups. It has 54 rules |
| Edges | 20 Python peers. Rows have 0 to 1,034 bytes, mostly near 0, 240 and 1,024, where frames and light rows change. Bursts of 4 MB overload the steward, some rows are waited for in flight, and six small columns wrap or fill all the time |

The first two were written for format 5. Their copies now take a position's unit from the column, and look for unerased rows at every word. They also settle more tokens, send more sizes, and strike stewards and the relay. No rule was relaxed.

## The runs

A crowd means 16 peers or more, behind three mirrors with their stewards.

| Recorder and seed | Scene | Checked | Faults | Outcome |
|---|---|---|---|---|
| Served, 7102 | A crowd and a relay, 2 stripes | 702,703 rows | 37 | Answers right. Find 1, and 15 late calls |
| Served, 7104 | The same | 709,535 rows | 52 | Answers right. One late call |
| Served, 7105 | 1 stripe. All three mirrors are killed at once | 1,182,065 rows | 44 | No violation |
| Served, 7106 | The same, with a damaged disk and a kill during a copy | 1,547,430 rows | 55 | Answers right. Two late calls |
| Edges, 7301 | A crowd and a relay, 2 stripes, TLS. Then a backup, and a restore in service | 632,903 rows, 1,508 tokens | 9 | No violation |
| Edges, 7302 | The same in a region for 128 peers | 604,721 rows | Not counted | Rows right. Find 2. It ran out of time, so its rows were read from its restored backup, and its tokens were not judged |
| Pipeline, 7101 | A crowd and a relay | 637 requests | 73 | Find 1. Too few requests to tell more |
| Pipeline, 7112 | A crowd and a relay. Every server is killed | 15,239 requests | 48 | No violation |
| Pipeline, 7112 | A crowd, with a restore in service | 63,266 requests | 34 | No violation |
| Pipeline, 7112 | One server; three stripes; by path | 69,841; 20,479; 209,305 requests | 30; 29; 32 | No violation |
| Pipeline, 7402 | By path, on dense columns from a restored backup | 188,021 requests | 54 | No violation |
| Pipeline, 7203 | An upgrade, with `--memory` | 114,730 requests | 156 | No violation |
| Pipeline, 7120 | An upgrade, on disk with TLS | 44,156 requests | 118 | No violation |
| Pipeline, 7204 | An upgrade to ffbb079e, 2 stripes with TLS | 121,403 requests | 324 | Answers right. Find 1, twice |
| Pipeline, 7113 | By path, for the forgeries | 103,916 requests | 22 | No violation |

An upgrade starts with the release, bdf3a155, for every program. The mirrors are replaced one at a time, under load and faults. Every old program is then killed with rows in flight, and new ones migrate the region and go on in the same columns. One check covers the rows, epochs, offsets and tokens of both releases.

Two more runs were given up while the machine starved them, and have no verdict: an upgrade with seed 7201, and mirrors with seed 7101. After those and seed 7102, the servers and the proxy ran at a higher priority than the clients.

Ten single cases ran in an idle crowd, and each gave the right answer. They include a steward that stays paused, a holder that dies, lockers that leave no gap, deadlines behind a holder, a column that fills exactly, and an exit with no flush.
One more flipped a bit in each of 5,376 bytes of a dense column. Each read gave the right rows or `corrupt`, and `skip_damage` lost no other row.

## The checks can fail

The served checker rejected 17 of 17 forged records, and that of the edges 6 of 6. The forgeries include a lost, a doubled, a changed and a reordered row, a false refusal, a wrong position and a wrong answer from `settle`.
The pipeline's checker reported all 69 faults that were planted in the record of seed 7113. In the thin record of the relay's seed 7112 it reported 59 of 60: that had too few grants for the planted unfairness to pass the bound.

## The promises

| Promise | Outcome |
|---|---|
| A domain has one owner, and a revoked holder's writes never land | Held |
| Epochs rise, and the next owner sees the last one's writes | Held |
| The owner after a crash is told dirty | Held |
| A dead holder's domains are reclaimed within 250 ms | Not judged. Medians were 279 to 649 ms on the full machine, so it needs a quiet one |
| A waiter is passed by at most N others | Held, as far as a record shows an announcement |
| A committed row is there once and intact, at its receipt's position and epoch. A refused row never lands | Held |
| One peer's rows for a column keep their order, through bounces, waits and blocking appends | Held |
| Rows of one call lie side by side. A row for several columns, and a transaction, are whole or absent | Held |
| A submitted row gets one receipt, and is refused only for a lasting cause. A flush tells the truth | Held. In find 2 the receipts had not come after 120 s |
| `settle` never guesses, after a truncation, an upgrade or a restore too | Held |
| No row of a deposed leader lands after the takeover | Held |
| A source has no hole and no repeat | Held |
| Reads and followers give each committed row in order, and no other | Held |
| A dense row takes the space that the manual says, and a read from inside it is refused | Held |
| Truncation and retention drop only what they may, and erase it | Held. Erasing was checked only without mirrors |
| Retention by age is about a second late | Not judged. It was over 8 s late in three runs |
| A call ends near its deadline | Not judged. Calls with 3 s took up to 10 s, in starved processes |
| A steward's death, a new leader, a lost disk or the kill of every mirror loses no confirmed row | Held |
| The mirrors serve again once the faults end | Missed in find 1 |
| Mirrors upgrade one at a time, and a migration keeps rows, positions, tokens and epochs | Held from format 5 |
| A backup under load is of one moment | Held by path. Through servers none finished in its 12 s, so only idle backups were checked |

These were not tried: losses of power, full disks, `direct`, the C interface, formats 1 to 4, more than about 40 peers, several relays, and the full rate. A kill leaves the kernel's cache whole, so it does not test the order of the server's direct writes and syncs.

## Finds

1. **Starved mirrors may not settle.** Stripe 0 stayed silent or kept electing for over 20 s in one run and over 40 s in others, while the clients called again and again. Leaders handed over "since clients cannot reach it", to mirrors that were no better off.
   Each of the three runs had TLS and two stripes. In seed 7204 the mirrors were of both releases, and their terms passed 90 with no fault aimed at them but the upgrades.
   The cause is not known. A storm of handshakes would fit, but all of that traffic passed through the recorder's proxy, on the same full machine, and the release alone was not run in the same way. It needs a repeat on a quiet machine.
2. **A tiny column with retention drains slowly after faults.** Nineteen peers sent to a column of 4 KiB that keeps 4 KiB. It took about 80 rows a second, and 24,898 rows still waited when the flushes gave up after 120 s. Every sender made progress, and columns of 12 KiB and more kept up.
   With no faults, such a column takes 2,700 rows a second, where the release takes 24. So this is no regression. A guess, not traced: once the senders fall back to the lock, they keep the steward out.
