# Limits and leads of disks, mirrors and restores

What became of each limit or suspicion that had no test.

## Restores that failed outright

A tester had counted 51 failures in 1,475 restores of damaged copies, and kept no causes. So the run was made again, with a new script: a region of two stripes with three columns, rows for all three, a plain domain and a dataset.
Each copy got one to four of a flipped bit, a random line, a zeroed line, a zeroed page and an older page, two thirds of them aimed at the table. It was restored, read, checked and appended to.

| Outcome | First run | Second, which spared the header's page from zeroing |
|---|---|---|
| All went well | 321 | 375 |
| The restore refused the header | 47 | 1 |
| A domain was not there under its name | 49 | 40 |
| A read exited with 65 for damaged rows or a damaged schema | 23 | 20 |

The second run also looked at what the restore printed. It had named a loss in each of those 60. Such domains are kept as `recovered-…`, as the manual says. Of the refusals, one was of a single bit,
which [is mended now](bugs/restore-refuses-flipped-header.md). A header that is wholly lost takes the table's id with it, which salts every checksum, and its geometry. The stamp and the label have only some of that, and a second header would be a new format. That needs a backup.

## Leads

| Lead | Outcome |
|---|---|
| `restore URL` failed twice straight after a killed one | [A cause is fixed](bugs/restore-after-killed-one-is-refused.md). 171, 106 and 236 kills, through one server, three stripes and mirrors, had not shown it |
| A peer with no `/sys` zeroes the stamp | [Fixed](bugs/peer-without-sysfs-hides-remount.md) |
| Mirrors that share a host name, a path and a state folder | [Fixed](bugs/mirrors-on-one-path-outrank-each-other.md) |
| Stripe 0's real disk turns up after a stand-in has made domains, and a plain domain reads zeros unnamed | Already fixed by the [copy of each extent](restore-again.md). In four histories every domain kept its bytes, but one that had been removed under the stand-in, which was named |
| A mirror's ledger takes its log's write error, or `EIO` does | By reading, fixed with [the lone server's](bugs/ledger-takes-logs-write-error.md): both use `FileDisk`, whose descriptors do not care which error it is |
| `Mark::founder` lasts | By reading, gone: it is cleared as the hard state is read |
| The scrub reads cached pages | [Fixed](bugs/scrub-misses-cached-pages.md) |
| A blocked standard error stalls a failover | By reading, fixed: a server leaves a line out instead of waiting |
| A candidate that is cut off deposes a leader | [Fixed](bugs/cut-off-candidate-deposes-leader.md) |
| A leader steps down after twice its patience | False: `Raft.ALeaderThatHearsNothingStepsDownAfterItsPatience` |
| The library's assertions | [Fixed](bugs/raft-assertion-aborts-mirror.md), and now tested |
| A killed backup leaves its draft | [Fixed](bugs/killed-backup-leaves-draft.md) |
| Trial restores use up the live region's epochs | True, and needed: a restored copy may be put into service, and nothing says which will. One that cannot find the note uses none, and the manual now gives that way |

## Limits

| Limit | Outcome |
|---|---|
| With no birth time, an inode number that changes between mounts lets old pages be used | By reading, fixed. Such a file looks like a copy, and a copy of a joined file is refused by its own stamp, which is synced before the first write. No mark has a say. The price is a restore after each such mount |
| `check` calls a served file that is opened by path faulty | Fixed: it exits with 64, and says to use the URL |
| `check` does not test for two live holders | No reader could. A record names one owner, and a second would exist only in a process's belief. Slots are read at different moments, so two that both claim a lock prove nothing. The audit and the searches judge it from what clients were told |
| A damaged revocation closes its seat until a restore | Stays. The word is the only record of which lives may store. Its check has 8 bits, so a mend could be wrong: too low admits a revoked writer, and too high takes a holder's locks before it has stopped. [The other seats go on](bugs/damaged-seat-closes-region.md) |
| Damage to a dataset's log or heads stops its reads | Stays. A row's number is the sum of the rows before it, so a reader that passed over a damaged append would give the later rows wrong numbers. `corrupt` is the right answer, and a restore keeps each whole append |
