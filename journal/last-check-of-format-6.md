# The last check of what was released, on format 6

A model that wrote none of the product ran the old cases and the old releases against 8d6a789b, and the cases again against f3fc6529. The machine had 32 cores and a load of 30 to 370.

**It found no lost row and no wrong answer. It found one regression, which is fixed:** [a revocation in an outage shut out newcomers](bugs/first-revocation-in-outage-shuts-out-newcomers.md). Its case passed on the first run by luck, so one pass of a case proves little.

**Not run:** the 40 cases that pass at bdf3a155 and judge a time or take the whole machine, the cases' controls, `costs`, and the README's two commands in a fresh clone.

## The cases that pass at bdf3a155

| Run | Cases | Passed | The rest |
|---|---|---|---|
| 8d6a789b, as they are | 439 | 404 | 5 exited with 1, and 30 with 2 |
| Those 35, in scratch copies | 35 | 30 | 5 are stale |
| f3fc6529, with the scratch copies, and without the stale ones and three slow ones | 431 | 428 | The regression, one that ran out of time and then passed, and [one that is not steady](#not-traced) |

These passed after a change, or on another try. A star marks those that had exited with 1.

| Why it did not pass | What made it pass | Cases |
|---|---|---|
| `init --mirrors 3` made 24 stripes, which start and restore slowly on a crowded machine, and fill `status` meanwhile | `--stripes 1`, the changelog's step | `flipped-label-bit-keeps-mirror-down`, `full-logs-deadlock-after-restart`, `idle-founder-serves-empty-stripe`\*, `lost-mirror-elects-lagging-one`, `machine-snapshot-loses-rows-silently`, `metrics-miss-dead-stripe`, `old-machine-ousts-moved-mirror`, `old-mirror-undoes-backup-restore`, `restored-backup-commits-alone`, `returning-follower-fills-memory`, `uneven-disks-hang-mirrors`, `unused-mirror-wipes-lost-two` |
| It looks for a row in the first megabytes of a mirror's file | `--stripes 1`, and a search of the whole file | `leading-mirror-never-finds-its-damage`, `restore-prefers-damaged-mirror` |
| It takes a position for 64 bytes | 8 bytes, the changelog's step | `periodic-writer-outgrows-limit`\*, `sourced-column-stays-over-limit`\* |
| It works out a private offset, which the tools' seat has moved | One more line for each domain | `mended-record-drops-transaction`, `restore-loses-rows-across-gap` |
| The server now notices by itself that its disk went back, from a mark in `/dev/shm` | Emptying `/dev/shm`, as a restart does | `rollback-and-many-restarts-pass-client` |
| It ran out of time on the busy disk | A folder in memory | `check-grows-over-tcp`, `dataset-drops-keep-pages`, `lock-names-leak-memory` |
| It ran out of time on the busy cores | Another try | `flipped-bit-drops-committed-row`, `restful-waiter-keeps-lock-through-outage` |
| The same | A longer limit | `full-disk-ends-serving-leader`, `killed-restore-loses-rows`, `restores-use-up-seats`, `slow-scan-blocks-restore` |
| Another thread's revoked guard fenced the row, as the manual says. bdf3a155 fails in the same way under load | Leaving out that one refusal | `new-lifes-row-refused-as-revoked`\* |
| A sender with a lease of 1 ms was revoked while it opened its column, so it never submitted. That happened in 6 of 33 starts, and in 8 of 33 on bdf3a155 | Another try | `two-pauses-drop-submitted-row`\* |

The last looked like a lost row: "the column has 23 rows of 24". The case hides its senders' errors.

The one cause that broke many scripts was the default number of stripes. It was 24 in the first run and is now 12. The 14 cases were not run on that default, but for `idle-founder-serves-empty-stripe`, which passed with more time. Its restore took 8 s on 12 stripes at a load of 160, and over 20 s on 24. One stripe as the default would keep a cluster from growing, so nothing was changed.

### The stale cases

| Case | Why | The project's own test |
|---|---|---|
| `damaged-record-strands-offer`, `old-verdict-passes-for-new`, `second-revoke-misses-offered-row` | They need [offers](no-offers.md), which are gone | None. Their tests went with offers |
| `mirror-message-crashes-server` | It speaks to a mirror by hand, and gets no report. It was not adapted | `Rules.MirrorMessageCrashesServer` |
| `scattered-reader-deposes-every-leader` | It looks for rows in the first 2 GiB of a mirror's file, and speaks the protocol by hand. It was not adapted | `ColdPages.ScatteredReaderDeposesEveryLeader` |

## The 19 cases that fail at bdf3a155

| Outcome | Cases |
|---|---|
| 11 passed at once, at loads of 70 to 180 | `age-limit-stalls-datasets`, `creating-domains-slows-with-each-batch`, `dead-holder-waits-for-stripe`, `followers-slow-the-writers`, `joint-rows-stall-hot-columns`, `large-removal-stalls-stripe`, `lease-fails-opening`, `stalling-follower-keeps-leaders-piled`, `unloaded-plug-in-crashes-exit`, `unrelated-guard-keeps-rows-from-steward`, `wide-backlog-is-read-row-by-row` |
| 2 failed at a load of about 100, and passed on f3fc6529 at 10 to 16 | `follower-of-datasets-falls-behind` (197 times, then 1.3, where 10 pass), `throttled-leader-keeps-its-lead` (5.2 times, then 1.3, where 5 pass) |
| 2 could not set their scene at a load of about 100, and passed on f3fc6529 at 18 to 31 | `burst-collapses-shared-dataset`, `rows-over-64k-stall-small-rows` |
| 1 could not set its scene once, and then passed | `dead-stripe-stops-healthy-stripes` |
| 3 still fail, and are known issues | `added-columns-first-row-ignores-deadline`, `flipped-plain-byte-passes-check`, `hot-domain-repeats-epochs-after-rollback` |

Those that judge a time ask for quiet cores, and most had none.

## What the releases stored

We built a commit of each format. Each wrote 1,500 rows in five columns, plain bytes, and a dataset if it had them. The new build read every row, added more, got a higher epoch and passed `check`.

| Format and commit | By path | A server's file, stopped and killed | Three killed mirrors of two stripes | Four backups, each restored in place and with `--to` |
|---|---|---|---|---|
| 1, 988abf3 | Whole | Whole | It had none | It had none |
| 2, 6a9143f0 | Whole | Whole | Whole | Whole |
| 3, 354f4fdc | Whole | Whole | Whole | Whole |
| 4, 82d99659 | Whole | Whole | Whole | Whole |
| 5, bdf3a155 | Whole | Whole | Whole | Whole |

6a9143f0 is the last commit of format 2, which may be later than its release.

## An upgrade under load

Three mirrors of bdf3a155 served three stripes, with a secret. Seven old writers submitted, appended, locked, sent joint rows and wrote a dataset. Each mirror was stopped or killed, and came back new. Then new writers migrated the region, and one more mirror was killed. Every row was then read with each mirror down in turn.

| Load | Rows | Errors | The longest call | The same with old mirrors throughout |
|---|---|---|---|---|
| 75 | 23,366, each once and in its writer's order | None | 3.3 s | 1.5 s |
| 275 to 320 | 500, likewise | None | 32 s | 29 s |

An old client was then refused with status 65. An earlier run, at a load that rose to 280, had calls of 30 s and two `unavailable`. Its rows were not checked, because of a mistake in our script.

While a stripe's leader is old, a new mirror's steward logs that the leader "is number 0 in a list of 1", and advises listing every stripe. That advice is wrong, and the steward only waits.

## The manual of bdf3a155, and the packages

| What | Result |
|---|---|
| Every complete program and every page's `sh` blocks of that manual, 26 in all, against the unpacked Debian package | All pass word for word, with no upgrade step |
| The package: `fablock-bench` with 8 peers, 3 mirrored stripes on disk and a killed peer | 157,611 rows verified, and no violation |
| The package, and the wheel in a new environment of Python 3.15: `docs/pipeline.md`, which has four writers, a consumer, a killed mirror and a replaced disk | Each saw all 4,000 rows, and `check` passed |

The package was unpacked into a scratch folder, so its install scripts did not run here. `tests/install` runs them. This machine has no PyPI, so the wheel's build tools came from conda-forge, as in `test_pip.py`.

## The losses and wrong answers that had a fix to try

[Their table](losses-left-by-format-5.md) was checked against the tree. Each entry that says fixed or partly fixed names tests that exist.

| Point | State |
|---|---|
| 1. The untried fixes | Two are fixed. Six are built and leave a narrower known issue. A new host name has an argument that no rule can tell it |
| 2. The leads | Polars objects are fixed. A container's restore has a proof, and is a known issue. A dataset's numbers are no wrong answer. [Rows that were not erased](bugs/dropped-rows-once-not-erased.md) now have an attempt, and a likely cause that is no bug |
| 3. The plug-in | Fixed, and its case passes |
| 4. The lease, ext4's count and the linkers | Fixed |
| 5. The leads from load | The benchmark's sources are fixed. [Backups under load](bugs/backups-run-out-of-time-under-load.md) are traced, and now have two failed attempts. They are still slow |

## Not traced

- `ledger-takes-logs-write-error` passed in 4 of 10 runs on format 6, and in 2 of 2 on bdf3a155. The others ended because it saw no checkpoint within 8 s, and none lost a row. It may miss a checkpoint that comes before it looks.
- In the first run of `dead-stripe-stops-healthy-stripes`, two of nine servers refused connections 25 s after their start. The case discards what they say.
- With no fault, some backups of the pipeline's record ended with "the word server does not answer", at loads of 100 and more. They went through the recorder's proxy, which has one thread.
- The recorder itself is stale through servers. It counts positions of 64 bytes, and its search for dropped rows finds only frames that begin on a line. With 8 bytes, a run of 270 s broke one rule: 68 tokens were too old to settle. That run cancelled 11,708 calls, and the manual's limit is 2,048 to 4,096 for one seat and office. We did not count them by seat.
