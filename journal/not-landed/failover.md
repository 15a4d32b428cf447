# What was added to failover.md

**Not landed.** This describes commit b1eb5b1f, which [was set aside](README.md).

## Traced on separate machines

These are single traces at the headline load with TLS, in ms after the fault. SIGSTOP stood for a lost machine.

| | Steward killed | Leader gets SIGTERM | Machine lost |
|---|---:|---:|---:|
| A mirror serves | | 92 | 199 |
| The steward has the region open, and is told to lead | 91 | 193 | 199 |
| It has connected, and wants the office | 111 | 226 | 295 |
| It has the seat | 137 | 300 | 511 |
| It runs | 163 | 327 | 569 |
| Its first pass leaves | 211 | 395 | 709 |
| A sender has its first receipts | 313 | 458 | Over 900 |

The simulated scene has 16 columns and a few senders, and charges nothing for handshakes or fresh memory. On machines a takeover's 20 or so round trips take 5 to 15 ms each while 64 peers reconnect. Taking 1,024 columns again and fetching the backlog takes 50 to 140 ms.
The server then stalls for about 45 ms on the first large passes, probably for fresh pages.

Three things changed, and were not measured one by one. The traces above already have the first two.

- A steward had made six connections one after another, each behind the senders' handshakes. It now makes them in three steps.
- Senders make no strict poll, and do not watch the office, for 250 ms after they find a new leader.
- The gap before the seat was a bug.

The simulator's stream at first did not pass on the news of a new leader, so one hand-over in three took 87 ms there in place of 50. We blamed the early dialling, wrongly. That call is now pure virtual.

A lost machine then cost 465 to 620 ms, where it had cost 643 and 749 on other machines. A killed steward cost 365 to 501, which is worse than the earlier 275 to 344, at more steal; the two versions were not run side by side.
The next steps are a spare steward process, which would save the first 90 ms, and a successor that reads its columns before it revokes the last steward.
