# hot-domain-repeats-epochs-after-rollback

State: open. No whole fix is possible, as shown below.

Found by a model that tried the known issues and limits on real processes.

**How it showed.** A domain was granted 10,000 times a second for 2 s, and its machine went back to a snapshot. Epoch 3,258 followed 19,994.

**Cause.** The floor rises by 1,024 a second, and a domain can outrun it.

**What was tried.** The snapshot may be from before the domain became busy, so the floor must rise at the fastest rate for every domain. It has 2^39 epochs between two restores, since a restore of a backup that knows nothing of the floor must still pass it ([A floor for epochs](../clock-floor.md)). These were worked out, and the last was built:

| Option | Verdict |
|---|---|
| 131,072 a second | The range lasts 48 days, and after that no domain is protected, where slow ones now have 17 years |
| That rate for half the range, and then the present one | It protects a busy domain for 24 days after each restore. That passes the test, and helps no region in real use |
| A restore adds the clock's share too | A wrong clock then makes an ordinary restore repeat epochs |
| A margin of 2^44, at 65,536 a second | It lasts four years, and leaves a sixteenth of the restores. A program of an earlier release would restore below the floor, so it needs a new format |
| A domain waits for the clock | No domain could be granted more than 1,024 times a second |
| Each start goes above the highest record by 131,072 for each second since the region was last known to run | Only time out of service uses up the range, so this is the best that any rule can do. See below |

**Why no rule is enough.** Let R be the fastest rate of grants on one domain.

1. In run A the machine stops at time S and starts at T. In run B it grants at the rate R from S to T, and goes back to S. The start sees the same in both, so in both it must skip R × (T − S) epochs. Every second out of service therefore uses up R epochs, rollback or none.
2. A backup from before those starts knows nothing of them, and its restore may not trust a clock. It adds a fixed margin of 2^40, so the skips between two restores must stay below that.
3. A restore's margin is sized for R = 424,000 a second, and one Python loop made 150,000 on a crowded machine. So the 2^39 epochs that the clock may use cover 15 days, counting every stop and the age of every snapshot. A machine that is off at night has used them in a month.

With 48 bits, a larger margin only trades this against the number of restores: all 2^48 would last 21 years and allow none. More bits do not fit in the record, which must be one line. The only other way is to lower R, by making a domain wait for the clock.

**The attempt.** The floor's line got a fifth word, the date of the last join. A start read every record, went above the highest, and added 131,072 for each second since that date. The scene above then passed: epoch 433,025 followed 19,994. It was taken out, since it broke three things that hold today:

| Test | What went wrong |
|---|---|
| `ClockFloor.CostsADomainOneRoundTripOnce` | The first lock after a restart took 7.1 ms on a lone server and 13.7 ms on mirrors, where 6.9 and 12.0 are allowed. That was with one domain. By reading, it grows with their number, and fails while any stripe is out |
| `ClockFloor.CoversADomainThatStartsAboveABusyOneThatWasRemoved` | A second used up about 145,000 epochs, where the test allows 102,400. That is step 1 of the proof. By the same rate, a service whose peers stay for 48 days spends the whole range at its next restart, and its slow domains then lose the protection that they have for 17 years today |
| `test_a_wild_clock_neither_uses_up_the_epochs_nor_lowers_one` | The floor went 3 past its bound of 2^39, since it now counts from the highest record |

The first and last could be lived with. The second trades the many slow domains, whose epochs are the fencing tokens, for the few busy ones. A cap on the fast share only moves that trade, since both come out of one range. `fablock restore` gives safe epochs after such a rollback.

**Test.** `test_hot_domain_repeats_epochs_after_rollback` is the expected failure.
