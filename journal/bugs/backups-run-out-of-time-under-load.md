# backups-run-out-of-time-under-load

State: open. It is slowness and no wrong answer. It is traced, and two attempts at a fix failed.

**Who found it.** A model that recorded a whole pipeline under faults, with seed 73019. Of 14 backups, 7 gave up with status 75.

**How it showed again.** With release 0.5.0 and the same seed, 10 of 16 did, all through servers. The machine's load was 70 to 320 on 32 cores. The recorder gives each backup 12 s. Every promise held, and each backup that finished was restored and checked.

**Cause.** We printed the time of each step. A round took 4 to 18 s, so 12 s allow one or two. Faults are not needed: with none, three backups of three failed.

| Step of a round, through one server | Seconds |
|---|---|
| Copying ahead | 0.6 to 4.2 |
| Finding the locks that stay with one holder | 1.4 to 3.0 |
| Catching up | 0.9 to 3.2 |
| Taking 32 locks, or giving up on one | 1.3 to 5.4 |
| The moment, and the unlocks | 2.2 |

A round ends if one lock outlasts its patience. That is ordinary here, where leaders hold a domain while they append to others, and the next round takes that lock first. The one backup that we gave 36 s, under faults, finished in its third round, after 33 s.

**Two attempts, on format 6.** The recorder ran with the same seed through one server and no faults, and gave each backup 60 s. Backups with and without the change took turns in one run, at loads of 70 to 260.

| Change | Finished, with it | Without it | Within 12 s, with and without |
|---|---|---|---|
| After a busy lock, every other round reuses the list of long holds (`bench/alternatives/backup-reuses-long-holds.patch`) | 2 of 4, in 8 and 30 s | 3 of 4, in 41 to 55 s | 1 and 0 |
| A first lock that outlasts its second counts as a long hold, and the round goes on (`bench/alternatives/backup-first-lock-is-long-hold.patch`) | 8 of 9, in a median of 21 s | 8 of 8, in 20 s | 1 and 2 |

The first did shorten the steps before the locks, from 2 to 4 s to about 1. But every round that reused the list then failed on a lock, and the backup of 8 s had needed no second round. The second rule applied in five backups, and in three of them that round still failed on another lock. Three of the four backups that did not finish ended with status 69, when the recorder's proxy or the server fell silent. The samples are small, and neither change shows a gain.

**What is left.** Most rounds end on a leader's lock. The recorder's leaders hold one for up to 1.5 s, or for 3 to 6 s, and a backup takes a hold for long after 1 s. So a hold often begins after the search for long ones, and then outlasts the wait. A backup would have to take a lock for long-held while it has others, without making their writers wait for that second. Nothing was timed on a quiet machine.
