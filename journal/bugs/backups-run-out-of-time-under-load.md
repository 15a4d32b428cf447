# backups-run-out-of-time-under-load

State: traced. It is slowness and no wrong answer, and nothing was changed.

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

**What is left.** Each round repeats the first three steps, which are most of its time, and writers wait during the fourth. A second round that reused the first one's list of long holds would be shorter. That was not tried, and nothing was timed on a quiet machine.
