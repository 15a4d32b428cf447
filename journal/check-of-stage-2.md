# The check of stage 2

A model that wrote none of the code listed what the manual promises about this stage's changes. It recorded what real clients sent and got back under load and faults, and checked each record against those promises.
**No record showed a lost, doubled, changed, misplaced or reordered row, or any other wrong answer.** One promise was missed: in a crowd, the outage of a stripe revokes its healthy holders. It is the first of [the finds](#finds), and has since been [fixed](bugs/outage-revokes-a-crowds-holders.md).

The code was main at "Add to a machine's leads only from one that is full". Runs that are marked *later* had main at "Say what stage 2 left", where bound rows keep their place at the steward. Everything ran on 8 cores of a machine whose load was 55 to 160. So leases were mostly 1 to 2 s, the rates were low, and no time is judged.

## The recorders

| Recorder | Clients |
|---|---|
| Pipeline | About 40 Python programs, as in [stage 1](check-of-stage-1.md), with its 54 rules. They lock, append, submit, truncate, follow and write under guards, on the same hot columns, and some of those have limits |
| Served | 36 C++ peers and 4,096 domains, behind two stripes of three mirrors, with a secret. A proxy delays and cuts the links |
| By path | 4 to 12 C++ peers, on the shim and on `direct` |
| Outage | 39 peers, three stripes of three mirrors, a secret and a relay. One stripe is paused for 9 s. Twelve holders make a bound change or none, and are killed or paused. Their successors note where each column ends |
| Keys | The same servers. Ten of 37 peers append and lock while a key is replaced, and a follower has a read-only key |
| Bench | `fablock-bench --mix`, with its own checker |

The pipeline's copy now counts positions of 8 bytes through servers, and looks for unerased rows at every word. It also sends bursts of joint rows and rows of about 512 KiB, takes a stripe out, and upgrades. No rule was relaxed.

## The runs

A crowd has three stripes of three mirrors, a secret and a relay. In a crowd *on three servers*, each process has a mirror of every stripe, so the stripes share their trunks.

| Recorder and seed | Scene | Checked | Faults | Outcome |
|---|---|---|---|---|
| Pipeline, 8101 | A crowd. A stripe is out three times | 18,799 requests | 56 | No violation |
| Pipeline, 8102 | A crowd on three servers, in a region for 256 peers, with large rows | 21,795 requests | 69 | No violation |
| Pipeline, 8104 | By path; one server; three stripes; mirrors; a relay | 96,290; 56,788; 88,741; 62,186; 89,050 requests | 44; 40; 41; 36; 43 | No violation. Find 4 |
| Pipeline, 8103 | An upgrade of a crowd on three servers | 35,779 confirmed calls | 221 | Answers right. Find 2. Two mistakes of the recorder also failed it: it ran the new command too early, and stopped two servers for its last read |
| Pipeline, 8105 | The same, mended | 250,769 requests | 255 | No violation. Find 2 |
| Pipeline, 8106 | The upgrade of the mirrors alone, with priority for the proxy | 137,142 requests | 71 | No violation |
| Pipeline, 8110, later | A crowd, with most rows for four domains. A stripe is out five times | 72,367 requests | 89 | No violation |
| Pipeline, 8112, later | A crowd on three servers, with large rows and a lease of 400 ms. Every server is killed | 77,197 requests | 61 | No violation |
| Served, 8501, later | Faults of peers and mirrors | 702,735 rows | 18 | Answers right. Find 1 |
| Served, 8502, later | Two mirrors of a stripe are killed | 185,899 rows | 5 | No violation |
| By path, 8401 | Four scenes on `direct`, and five on the shim | 640,000 rows | 1,678 | No violation |
| Outage, 8311 | Three outages | 36 takeovers, 27 of them during the outage | 39 | No violation |
| Outage, 8312, later | The same | 36 takeovers, 30 of them during the outage | 39 | No violation |
| Keys, 8301 | A rotation under load | 5,273 rows | None | No failed call, and no life lost. Find 5 |
| Bench, 8201 | 12 peers on the shim; on `direct` | 110,442; 111,401 rows | 12; 12 | No violation |
| Bench, 8202 | 40 peers, three stripes of three mirrors | 123,242 rows | 20 | Answers right. Find 3 |

An upgrade starts with the release, bdf3a155, for every program. The mirrors are replaced one at a time, under load and faults. Every old program is then killed with rows in flight, and new ones migrate the region and go on in the same columns.

## The checks can fail

The pipeline's checker reported all 69 faults that were planted in the record by path of seed 8104. In the thin record of seed 8101 it reported 58 of 59, and missed the planted unfairness.
The checker by path rejected 35 of 35 forged records, the served one 17 of 17, that of the outage 6 of 6, and that of the keys 5 of 5. No record was forged for the bench's checker, nor for the single questions to `describe`, `keep` and the metrics.

## The promises

| Promise | Outcome |
|---|---|
| A domain has one owner, and epochs rise, while a steward lends it too | Held |
| The owner after a crash is told dirty | Held |
| No write or bound row of a revoked life lands after the takeover | Held |
| A confirmed row is there once, at its receipt's position, in its sender's order. A refused row never lands | Held, with no offers and with light rows |
| A waiter is passed by at most N others | Held for `lock`, as far as a record shows. Not tried for `append` |
| A dead holder's domains are reclaimed within 250 ms | Not judged |
| Quiet peers lose no safety | Held. Their times were not judged |
| An outage of a stripe revokes nobody | **Missed** in find 1 |
| A narrow hold is reclaimed while a stripe other than 0 is out | Held, 24 times of 24 |
| A hold is not reclaimed while a bound change may be on its way to the silent stripe | Held. Of 48 holders that began such a change, on any stripe, none had its row land after the takeover |
| A leading mirror keeps a spare steward, and a steward's death loses no row | Held |
| Stewards pack datasets, and limits drop only what they may | Held. Erasing was checked only without mirrors |
| A large submission is whole and in order | Held up to about 512 KiB |
| Joint rows are whole or absent, also when they wait together | Held |
| A follower gives each committed row once and in order | Held |
| `settle` never guesses, and a source has no hole and no repeat | Held |
| Columns are made once, with their limits | Held for three peers that raced for 3,000 names |
| A key is replaced with no failed call, and the old one is then refused | Held |
| A read-only key reads, and cannot write, lock, revoke or restore, whatever the client's file says | Held. Its use of a relay or as a mirror was not tried |
| `keep` changes only the limit that it names. `describe` shows schema, limits, offsets and holds | Held |
| `serve --metrics` has the listed series, and one leader for each stripe | Held. Its times and its log were not judged |
| Mirrors upgrade one at a time with a secret, and a region of the release opens whole | Held for rows, positions, tokens and epochs. The service stood still in find 2 |

These were not tried: losses of power, full disks, restores in service, the C interface, formats 1 to 4, a rotation during faults, more than about 45 peers, several relays, and the full rate. The servers' files were in memory.

## Finds

1. **Among more than 32 peers, the outage of a stripe other than 0 revokes the healthy peers that hold locks on it.** [The manual](../docs/membership.md#a-lost-stripe) says that it revokes nobody. In seed 8501 one idle peer revoked 28 lives as `link_lost`.
   To repeat it, open 27 idle tables on three stripes of three mirrors, with a lease of 1.5 s. Let eight more peers each hold a lock on stripe 1, pause its mirrors for 7 s, and read `fablock_revocations_total`.
   All eight were revoked, with both versions of main (seeds 8322 and 8324). None was among 13 peers (8323), or among 35 of the release (8325), so this is a regression. Senders that held no lock were spared (8321).
   The cause, by reading: a quiet watcher asks the stripe only every 8 s, and `WordPool::inquire` ends its streak of answers only at the next question. Until then `answering_for` says that the watcher reaches the stripe, so it takes the holders for cut off.
2. **Starved mirrors stood still for up to a minute.** In seed 8105 no row was confirmed for 50 s, with two new mirrors and an old one, and no fault aimed at a server. All nine were silent to clients, and to each other. In seed 8103 the same took 59 s with only new programs, while the bench ran on the same cores.
   Both healed by themselves, and lost nothing. All of that traffic passed through the recorder's proxy, which needs over half a core. With priority for the proxy, seed 8106 had no gap of over 2.5 s. So the recorder is the likely cause, but one run does not prove it.
3. **The bench takes a documented `busy` for a violation.** Seed 8202 failed for three such answers. By reading, they are appends that waited behind a `submit_all` while their process had a guard, as [the manual](../docs/choosing.md) allows.
4. **Backups under load through servers seldom end in 12 s.** They give up with "found no moment for a consistent copy", as in stage 1.
5. **`init --force` with a removed key asks for `--above`.** It changes nothing, but it exits with 64 where the other commands give 77, and names the refusal only at the end.
